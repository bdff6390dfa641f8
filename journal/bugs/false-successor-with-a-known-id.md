# A false successor bears an id that its follower once knew

**Open, with no marked test.** `muster lab search --seed 100000091000569` breaks `one_view`. It does so in 0.7.0 too. This is read from the timeline, and not traced in the code.

Peer 2 chooses views 4 and 5 of a branch. It later hangs up, and forgets that branch. It joins a relative, which is then cut off.
A thief, who has the disk of a leaver, offers the forgotten branch as the successor, with a view 4 of its own making. Peer 2 follows, and takes that view on trust.

Nothing can [prove a regroup](../../docs/threat-model.md#what-no-design-can-do), and the thief could have offered a new id as well. No audio of the real branch was opened.
But one device has now installed two lists under one number, which promise 1 forbids as it is worded.

Either a follower must refuse a successor that it is not shown from its first view, or the promise must end at a hang-up. Neither has been tried.
