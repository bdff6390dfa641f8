# One person, or a minority, expelled somebody by way of a regroup

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.**

1. Three of seven said yes. Two of them regrouped with one who had said no, and their yeses carried there. At the heal her device upheld that bar, as the fourth yes.
2. Somebody regrouped alone and expelled Ann. Four newcomers joined that call. As scouts in Ann's call their devices all said yes, and were a majority.
3. The first fix spared only those whom the call lists. So the same four expelled Ann while she was off shift.

**Cause.** Answers went along into a list of any length. And a device said yes, unasked, to any bar that it had been shown.

**Fix.** An answer counts again only in a list as long as a majority of the one that it was given in. A device that had no vote on a bar, or was outvoted, still shuts its subject out and puts the question.
But it says yes only after most of the other members have.

| Other rule | Why not |
| --- | --- |
| Such a device never says yes | A scout's person is not asked, so a few scouts would leave no majority to be had |
| A successor expels none of the absent unless it has most of them | The survivors of a disaster could not bar a lost tablet |

**Tests.** `a_minority_s_yeses_expel_nobody_by_a_regroup` in `crates/lab/tests/secrecy`, and `devices_that_were_only_shown_a_bar_expel_nobody_until_the_people_have_said_yes` and the test after it in `crates/lab/tests/channels`.

**Cost.** A minority that regroups must vote again. Some people are asked about a bar that their device once upheld for them, and a merge waits for their answer.

**Still open.** In the second story Ann keeps her seat, but the two calls stay apart, and the four shut her out. No move leads past a bar, and a list does not say on whose word its bars rest,
so even a revoked founder's bar holds. `one_persons_bar_keeps_no_newcomers_from_the_channel` shows it.
