# An earlier refusal lifted a later bar

Area: secrecy. Status: fixed.

**Found by** the fault search, as an alarm of secrecy on seed 1000002004742.

**How it showed.** Three of four voted a member out, who regrouped before any view said so. A voter followed it, and a newcomer refused the bar there.
Then the voter installed the expulsion in the call that it had left. The expelled heard it from then on.

**Cause.** On a channel a refusal counts only once its givers have shown their cards. That came after the certified bar, and lifted it.

**Fix.** A view that bars a device voids the refusals about it that still wait for cards.

**Test.** `a_refusal_that_waits_for_a_card_…`, in `crates/lab/tests/secrecy/answers/merges.rs`. Its scenario broke secrecy on 8 of 16 seeds before the fix, and on none after.

**Cost.** Those people are asked again in a minute. Until they uphold the bar, their call stays apart from the one that has it, which the checker reports under `progress`.
