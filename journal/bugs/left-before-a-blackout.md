# Who hung up just before a blackout was left outside the successor

Area: merging. Status: fixed.

**Found by** a tester of the core, in 3 of about 35 storms on channels.

**How it showed.** A member hung up, and the power failed before it heard that this was recorded. It asked to join again while the call was still frozen. The call then closed and went on, but it was only
offered a regroup, and with a ticket it gave up after 30 s. The second release seated it.

**Cause.** It fetched the view without it, and so took its leave back. It then had a record, but was neither seated nor dropped. Newcomers are led to a successor, and the dropped are shown a trail. It was neither.

**Fix.** Whoever has asked again, and is stranded with a view that neither seats nor drops it, is led on as a newcomer is.
The first try left out the asking, and `stale_regroup` in `found` failed: a member that came back from an old disk entered somebody's regroup unasked.

**Test.** `who_hung_up_unanswered_before_a_blackout_and_asks_again_is_led_to_the_successor` in `traps`.

**Cost.** Like a newcomer, it may have to press once before it is heard.
