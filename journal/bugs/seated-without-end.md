# A mover was given a new seat three times a second, and never its key

Area: membership. Status: fixed.

**Found by** `bar_while_frames_wait` on seed 7, when another change had dealt it new luck.

**How it showed.** A call of nine made a view every 280 ms for as long as the run lasted, each with a new seat for the same member, who stayed off the air.

**Cause.** The mover had a seat in the winner, and had missed its Welcome. Each answer from the winner handed it the ticket again, and a seated peer keeps none, so each looked new and
drew a new request. Only the last four key packages are kept, and the one that was being voted on was gone when its Welcome came.

**Fix.** A ticket does not replace the request of a member who has its seat and a quorum.

**Test.** That scenario, which failed on that seed without the fix. It depends on luck: no directed test shows it.

**Cost.** None.
