# After a recovery, a card holder lifts its own tip

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes: in 5 runs of 5 with a recovery, and 2 of 2 with a regroup. It is a hole in [the tips that last](guests-alone-let-the-excluded-in.md).

**How it shows.** Somebody hangs up, and a deputy then revokes them or takes them off. The guests are told. The call recovers or regroups with its card holder, who then leaves. The excluded device comes back, and hears the guests.
With no blackout it is refused. If it was dropped, and had not hung up, it hears nothing.

**Cause,** by reading. `tips_for` names only devices that the view seats or lists as absent, and the new branch seems not to list a leaver. So the card holder answers with an empty list, which erases every tip that the guest has kept.

**Fix.** Silence about a device no longer lifts a tip. The guest's question names the devices that it keeps out, and the card holder judges those too and says so in its list.
A list lifts a tip only if it names that device as judged, or the guest's view lists it. So a list that crosses the question lifts nothing else.

**Cost.** 32 bytes for each such device in a question and in a list, and one byte in every list. A guest whose question is lost keeps the tip until another card holder comes.

**Test.** `a_recovery_beside_a_card_holder_does_not_make_guests_forget_the_excluded` in `crates/lab/tests/channels/guests_alone.rs` failed without the fix.
