# A starved speaker gave a newcomer synthetic frames from before its seat

Area: secrecy. Status: fixed.

**Found by** the check from outside, at `02ea9608`, in a call of sixty that got under two cores. A newcomer played 63 frames of a speaker who had logged its seat 1.09 s before, which is time for 55.

**Cause.** `--audio synthetic` makes up a stall with up to five overdue frames. Each was handed to the peer as captured *now*, so the rule that keeps old sound from new seats passed it.
A speaker that woke to a new view and to that backlog sealed both under the new key. Microphones, pipes, files and handsets give the true time of capture, and were not affected.

That explains five of the eight frames, and one more lies on the boundary. The record has counts, not frame numbers, so the last two cannot be shown.
The speaker's log row is stamped after the view is installed, on a machine whose stalls were 100 to 190 ms. The leader had logged the view 0.25 s before the speaker did, so 67 frames fell after the newcomer's joining view was committed, and it played 63.

**Fix.** A synthetic frame bears the time at which it was due.

**Test.** `synthetic_frames_that_were_due_before_a_seat_are_not_for_it` in `muster-session`: two real peers, of which the speaker finds a second of frames overdue as it installs the seat. Without the fix the newcomer plays five of them.

**Cost.** Those few frames are lost to the newcomer, and to everybody if the old key is out of use, as a sound card's are.

**The same elsewhere.** The lab's peers make up a pause with four such frames, and also call them new. They are not the product, so the simulator does not try this rule with them: `tests/the_past.rs` does.

**A wrong guess.** Frames that wait for a key were suspected first. They are thrown away when a view gives a new seat.
