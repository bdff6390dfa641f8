# A revocation was told once, and only about somebody who had a seat

**Found by** a tester (a model), with real processes. That guests forgot it at a restart had been written down as a limit.

**How it showed.** A revoked tablet heard guests and read their texts, for as long as was watched, if:

- it was out of reach when the notice came, as a lost tablet mostly is;
- a guest joined while it was away;
- a warning overtook the view that seated it again;
- the guests restarted after the last card holder had gone.

**Cause.** Three pieces of code each sent a warning as news, and each noted its receiver as served whether or not anything was sent or taken. The receiver kept it in memory, for one call.

**Fix.** One ledger of debts replaces the three (`crates/membership/src/membership/enrolment/warning.rs`). Each member owes each other the notice about every device that the call lists or is voting on,
until that one says that it has it. An entrant gets them in the parcel with its first view. A device saves warnings in its list of notices, and heeds them in all its calls.

**Tests.** `crates/lab/tests/secrecy/revocations.rs`, and the random shifts of `sweep.rs` beside it. The fault search itself still has no guest beside a card holder, and revokes nobody:
its checker would have to learn what audio a revocation excuses.

**Cost.** An answer to each warning. Wire messages change, and saved files do not. On a shared radio, papers are not paced while a revoked device is listed as dropped.
A member's word now keeps a guest's sound from a device for good, where it did so until a restart.

**What remains.** A device that the call has never listed is warned of only once it is proposed. If that warning is lost, or the leader's own vote suffices, it hears a guest until the warning comes. `a_revoked_newcomer_hears_no_guest_before_the_warning` is marked.
To close that, guests would have to be given all of an organisation's notices. Having guests refuse a revoked device at their doors was not taken: their word would then decide a list without their people.

Somebody who has regrouped talks on in the old call for 15 s, and is not warned there. Seed 580 of the random shifts shows it, the only one of 1,000 to fail, and `a_regrouper_is_warned_in_the_call_that_still_hears_it` is marked.
The first guess, that the check had mixed up two calls, was wrong. No fix was tried.
