# Views came faster than a site could download them

Area: transport. Status: partly fixed.

**Found by** `camp_returns` in `found`, whose seed 6 failed after other changes of timing.

**How it showed.** While the call formed, three people on the slow radio waited over 10 s to be heard. That radio was full for eleven seconds, with nobody talking.

**Cause.** The leader had a majority on its own side, and made 20 views in six seconds. Each put the other site further behind, until its members fetched long chains and lost their keys.

**Fix.** New seats wait, for up to a second after the last view, until the entrants beyond a backhaul have said that they have their keys.

**Tests.** `camp_returns`, and `newcomers_who_wait_for_earlier_downloads_seldom_fill_a_backhaul`. Its scenario broke promise 5 on 13 seeds of 24, and now does on 2, so it bears a mark too.

**Cost.** Such a join can take a second longer, and so can a leave or drop in the same view. In that scenario the median run's longest wait fell from 2.1 s to 1.1.

| Try | Why it failed |
| --- | --- |
| Waiting only for two or more entrants | No gain: 8 seeds of 12 |
| Waiting only once a queue has been seen | 2 seeds of 12, for none |
| Waiting however many talk | The gaps of `too_many_half_on_one_radio` went on until 9 s |
| Returners wait too | `site_moves` missed its bound |
| A port of an earlier design, in which all members tell each other of a backhaul's queue | On 1,500 fresh seeds `time` broke 18 times for 27, but `progress` 5 for 3, the worst gap was 9 s for 3.7, and three more tests failed |

Views that are proposed ahead do not wait, nor do those before the first entrant is in touch. So a crowd that joins within 50 ms still fills its radio.

On 1,500 fresh seeds of up to 12 peers, from 5510000000000, `time` broke 27 times before and 16 after, and `progress` 3 and 2, with no alarm of safety. The p99 to be on the air went from 3,500 to 3,641 ms,
and the worst gap from 3.7 s to 4.6. The later build also has the fixes of [a backhaul's queue](backhaul-queue-passes-for-a-cut.md), [narrow radios](narrow-end-found-path-by-path.md), [an erased Welcome](waiting-for-an-erased-welcome.md), and some of votes and notes.
