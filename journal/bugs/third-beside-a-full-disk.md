# A full disk in a call of two kept everybody else out

Area: membership. Status: fixed.

**Found by** a tester (a model), and listed as a known issue.

**How it showed.** A device with a full disk joined a call of one. The two could talk, and a third was told that the call was cut off, for good.

**Cause.** Two need both votes, and a full disk casts none. It is in touch, so it is never dropped.

**Fix.** Once a third has shown that it hears the call, the sound member gives up its vote and closes the call. Both sign, and the successor withholds the full disk's seat until the third has one, or for 1.5 s.
No rule of closings has changed, and no unsaved vote counts. The two talk on in the closed call meanwhile.

**Tests.** Three in `stuck/newcomers.rs`. One has the third die at the closing.

**Cost.** The call gets a new id. A third whose ticket is the full disk's may have to press once. In a call with `--ask` a newcomer still waits, since one person would otherwise decide for two.

**What failed.** Waiting for the third's status, to know that its disk is sound: a newcomer who is refused opens no link. Seating the full disk as soon as it asked: it then beat the third to the door.
