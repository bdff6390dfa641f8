# A newcomer who was led away from a frozen call opened another beside it

Area: merging. Status: fixed.

**Found by** `thief_poses_as_a_remote_ancestor` in `found`, on seed 1, after changes of timing. It broke `minority`.

**How it showed.** A newcomer on a channel had the view of a frozen call. Before it had been told that this was frozen, a thief's answer led it to an ancestor. It opened a call unasked 0.6 s later.

**Cause.** Only being told of a frozen call barred that for good. Until then it took a recent sighting, which by reading had lapsed after the move.

**Fix.** Whoever is led away from a call whose view they hold counts as having met a frozen one.

**Cost.** If both calls have really gone, that person must open the next by hand.
