# The tests that changed with the rule of periods

Area: testing. Status: measured.

[A period's moves now end with it](what-a-period-did.md), and some tests and one of the lab's checkers changed with that. This is a review by a model that wrote none of them.
It read the diffs from `53cce0b4` to `d67b564e`. **It ran nothing, and tried no sabotage,** so it has not shown that the changed checker still catches a real leak.

The yardstick is that rule: what a period did ends with it, but for revocations and what the closing keeps. And no closing is ever refused.

**Each change is as strict as before, or rightly outdated.** No seed or limit of time was changed in them.

| What changed | Verdict | Why |
| --- | --- | --- |
| `may_be_on`, in `search/deputies/rules.rs` | Rightly outdated | It bars fewer people: an *off* ends with its period, and an assignment of a later period lifts it. Within a period an *off* still binds until an assignment names it, and a kept channel stays shut. The search also holds each card's channels against it, both ways, so a copy that is too lenient disagrees with the product |
| A last closing in that search | Stricter | It is a new check, after the old ones, and asks nothing of `rules.rs` |
| `a_withdrawal_wins_over_all_that_had_not_seen_it_and_only_over_that` lost its closing | Rightly outdated | With the closing it demanded that an *off* bind in the next period. Its assertions are unchanged, and now test one period. `org/tests/periods.rs` has the case across periods |
| `a_deputy_s_allowance_runs_out_and_more_pushes_nothing_out` | Rightly outdated, and as strict | It demanded that a closing be refused. It still shows that an allowance runs out, that more changes nothing, and that another deputy can go on. It adds 600 closings |
| `tickets_can_be_given_again_after_an_exclusion_though_a_guest_leads` | As strict | Only its name changed |
| `the_cancel_of_an_alert_reaches_the_channel_that_its_sender_was_moved_off` | Stricter | Its mark as an expected failure is gone. The text's test keeps its mark, under a new title |
| `only_takes_somebody_off_channels_that_the_deputy_s_roster_does_not_know_of` | Follows a change of design | It is new in this release. At first `--only` outlasted a closing that kept the person's channel, and now it does not. So a kept person is back on channels that the deputy's roster lacks, but stays off those that it has |

## What these do not show

- The last closing is judged after 3 s, and only for devices that have it by then. One that never gets it passes, and nothing counts those. So it shows that a closing puts people back, and not that it arrives.
- `rules.rs` is the same author's second writing of the same rule. The independent statement is `meaning`, in `org/tests/periods.rs`, and that accepts a person on no channel when two deputies who were apart have each taken them off where the other put them.
- `rules.rs` knows nothing of the reach of `--only` over channels that the roster lacks. Only directed tests cover that.
