# A revocation was told once, and only about somebody who had a seat

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes. That guests forgot it at a restart had been written down as a limit.

**How it showed.** A revoked tablet heard guests and read their texts, for as long as was watched, if:

- it was out of reach when the notice came, as a lost tablet mostly is;
- a guest joined while it was away;
- a warning overtook the view that seated it again;
- the guests restarted after the last card holder had gone.

**Cause.** Three pieces of code each sent a warning as news, and each noted its receiver as served whether or not anything was sent or taken. The receiver kept it in memory, for one call.

**Fix.** One ledger of debts replaces the three (`crates/membership/src/membership/enrolment/warning.rs`). Each member owes each other the notice about every device that the call lists or is voting on,
until that one says that it has it. An entrant gets them in the parcel with its first view. A device saves warnings in its list of notices, and heeds them in all its calls.

**Tests.** `crates/lab/tests/secrecy/revocations.rs`, and the random shifts of `sweep.rs` beside it.

**Cost.** An answer to each warning. Wire messages change, and saved files do not. On a shared radio, papers are not paced while a revoked device is listed as dropped.
A member's word now keeps a guest's sound from a device for good, where it did so until a restart.

**What remained** was mended later: [a revoked newcomer](guests-knew-only-of-listed-devices.md), and [a regrouper](regrouper-missed-a-revocation.md).
