# Fifty members began a takeover at once

Area: membership. Status: fixed.

**Found by** tracing `leader_cut_no_multicast`, which a tester's scenario had led to.

**How it showed.** The leader of sixty on a Wi-Fi with no multicast was cut off. A second later 2,958 prepares left within 200 ms, and the duel filled
the radio for five seconds.

**Cause.** Under a stand-in, members pass over whoever its bulletin calls late. A new stand-in has heard few, so it called nearly all late. Each member
then ranked itself next after the hub, and all their turns came together.

**Fix.** Lateness counts only while a quorum is prompt.

**Test.** `leader_cut_no_multicast` in `found`. It failed on four seeds of five, with gaps of up to 1.7 s. One seed of nine kept a gap of 600 ms until `7b471f0e`.

**Cost.** If the next in line has died with the leader while most seem late, the takeover waits out its turn.

**Wrong guess.** The size of the promises, which carry the unfinished step, was blamed. They were few.
