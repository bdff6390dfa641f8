# A stale spare erases a notice

Area: storage. Status: open.

**Found by** a tester (a model), with real processes, on `c31a6682`. It is new with [the spares outside `calls/`](bar-lost-with-old-disks.md).

**How it shows.** A home is upgraded, and takes two notices. Its backup of 0.8.0 is unpacked over it, and that release takes a notice about a thief. After a second upgrade the notice is gone, and the thief is seated and reads a text.

**Cause.** The spare of 0.9.0 stayed beside `calls/`. The longer copy of a list wins, though the shorter is no prefix of it. Bans and deeds use the same code.

**The fix to try** is the union of the two. None was tried, for want of time. The change was kept, since what it mends takes only a restore.

**Test.** `a_notice_that_the_last_release_took_outlasts_a_longer_spare`, which is expected to fail.
