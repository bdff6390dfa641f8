# After a recovery, a card holder lifts its own tip

Area: secrecy. Status: open.

**Found by** a tester (a model), with real processes: in 5 runs of 5 with a recovery, and 2 of 2 with a regroup. It is a hole in [the tips that last](guests-alone-let-the-excluded-in.md).

**How it shows.** Somebody hangs up, and a deputy then revokes them or takes them off. The guests are told. The call recovers or regroups with its card holder, who then leaves. The excluded device comes back, and hears the guests.
With no blackout it is refused. If it was dropped, and had not hung up, it hears nothing.

**Cause,** by reading. `tips_for` names only devices that the view seats or lists as absent, and the new branch seems not to list a leaver. So the card holder answers with an empty list, which erases every tip that the guest has kept.

**No fix was tried.** The guest's question should name the devices that it keeps out, and the answer should judge those.

**Test.** `a_recovery_beside_a_card_holder_does_not_make_guests_forget_the_excluded` in `crates/lab/tests/channels/guests_alone.rs` is expected to fail.
