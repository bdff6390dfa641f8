# The checker demanded speech beside a verdict that is kept as a bar

**Found by** `stuck::newcomers_have_no_view`, on seed 3.

**How it showed.** Peers 1 and 4 missed 1.3 s of peer 3, which had a seat and a quorum.

**Cause.** The checker's. Peer 3 gave the second yes of three to expelling peer 0 as it hung up. The other voter then crashed, which left no quorum without peer 0, so it kept
[the verdict](voted-out-beside-a-full-disk.md#a-restart-a-hang-up-or-a-newcomer-undid-the-decision) as a bar. The vote failed in the list of two that
followed. Back beside peer 0, it asked again, and its microphone was closed whenever that question lacked a majority: a newcomer made
two yeses too few, and took 1.2 s to answer. The checker excused a closed microphone only for a bar that some view holds.

**Fix.** It also leaves out of `time` a speaker that was shown a real majority, saw that vote fail with no no, and has said yes to a new one that
lacks a majority, while its view seats the subject. The gap is still reported, and held to `progress`. The product is unchanged.

**Not taken.** To open the microphone while the new question is open. The subject has the view's key, so it could open multicast until somebody answers.

**Test.** `a_microphone_may_be_closed_only_while_a_real_verdict_is_put_to_the_people_again`.

**Cost.** The checker does not ask whether the first vote was held up, so it also excuses a speaker that kept no bar and whose person says yes again.
A verdict's second vote after a restart, where the speaker never saw the first one fail, is still not excused.
