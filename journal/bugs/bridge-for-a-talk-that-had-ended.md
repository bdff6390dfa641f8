# A large camp leased a bridge for a talk that had ended

Area: transport. Status: fixed.

**Found by** `nobody_repeats_for_a_listener_who_has_missed_only_the_end_of_a_talk`, once a change of timing had dealt it again. The code from before failed it on 7 of 24 fresh seeds.

**How it showed.** A listener missed only the end of a talk. Another member then repeated all the camp's multicast for over a second.

**Cause.** The others offered a bridge if the talker's last multicast was under 120 ms old. The end of a talk is sent more than once, so a quick search still met that.

**Fix.** The media layer tells the links when a multicast ends its talk. In a large camp nobody then offers a bridge for it. A small camp still does, since a lease brings the last word.

**Test.** That one, which failed on its own seed without the fix. It now holds on 25 of 25.

**Wrong guess.** That only a search by multicast needed the rule. One seed in 25 then failed by its third round, which asks members one by one.

**Cost.** None.
