# Open: a change of the list costs audio behind a slow backhaul

Area: transport. Status: open.

**Open,** with the marked tests `backhaul_control` and `backhaul_control_two_camps`. **Found by** the fault search, and the review of its failures on thin links.

**How it shows.** Four of ten join together across 450 kbit/s, and those on the far side miss up to 2.5 s of a talker, on 17 seeds of 48.

| Cause, as traced | What was tried |
| --- | --- |
| Shards never wait for the backhaul's pace, and nothing does on its way to a member in no camp. Several devices send at once, each blind to the queue | A mark follows bulk across. Whoever has it answered 60 ms late stops for one and a half times that, and for a minute starts each run at 200 kbit/s |
| Five outside the camp get five copies of each proposal | After a late mark one copy crosses, and they pass it on |
| A majority in the leader's camp chooses three views in 140 ms. The far side cannot open the talker's frames until all have crossed | The leader lets a view cross before it proposes the next, for up to 600 ms |
| A talker in a small camp sends each outsider a copy. If it takes the backhaul for a cap, it chooses forwarders on its own side, whose copies cross too | After a queue, three or more outsiders share one copy, and their forwarders are outsiders |

**The four together were not kept.** They mend these two scenarios, but not the search, and seem to harm a radio that has no backhaul.

| Runs that failed | Before | With all four |
| --- | --- | --- |
| The two scenarios, 48 seeds | 17 | 0. On a later source, 2 of 40 for the first |
| The search from 174,000,000, with a backhaul and up to 20 peers: 588 | 43 | 43 |
| 54 scenarios of that search which had failed, on three other seeds each | 75 | 65 |
| `channel_collapse_halow` breaks `progress`, 32 seeds | 3 | 7 |

After a blackout the members of one radio bear different labels, so its queue presumably passes for a backhaul's. Telling those apart is the next step.
The search's failures have other causes beside these. Where a dozen on a channel return across 430 kbit/s, knocks, downloads and voice together offer it two or three times
its rate for seconds, and no one of them is most of that. A backhaul between radios that carry no multicast is not seen at all, since there is no camp.

**Other failed tries.**

- Making shards, and all that goes to a member in no camp, wait at 300 kbit/s with no marks: 12 failures in 60, against 22. Of 190 seeds of the search 8 failed, against 7.
- Marks to entrants too, and rests of three times the queue: no better.
