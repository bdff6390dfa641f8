# Glances in place of surveys

Area: speed. Status: decided.

## The problem

Membership's loops were a quarter of the processor time of a heal, and its largest part. Each turn of `Membership::advance` began with a survey of every link, and then did each chore for every seat.
We logged why each turn came, in four calls of 50 with seven returners each. In the two seconds of the heal there were 11,449 turns and 12,328 surveys.

| Why a member with a hub and a quorum took a turn | Turns |
| --- | --- |
| Another member's status: its first, news of its talk, or any after a pause | 2,297 |
| A proposal, a certificate or copies of votes | 1,867 |
| A write had ended | 1,329 |
| The turn before had stirred it, mostly by installing a view | 1,183 |
| A timer of the vote, the key or the stint | 1,113 |
| A bulletin | 535 |

**Nearly every turn is about one seat or none.** A survey of fifty found out what one link had just been told.

## The options

| Option | Verdict |
| --- | --- |
| Let a survey last, and look at nothing meanwhile | [Built before](the-cost-of-a-view.md#a-survey-that-lasts-built-and-left-out), twice. One form ended the survey at any member's news, and gained nothing that showed. The other made news wait for 20 ms |
| Have the links list which of them have changed, and keep every run as it was | Not built. A round trip depends on those of all links, and voice touches every link of a talker, so the list would be long or wrong |
| Skip the chores that a message cannot concern | Not built. Each chore would need a list of all that it reads, and one omission is a stall that no test need show |
| **Let a survey last, and read again only the seats of those who have written** | Chosen. What is heard counts at once, as before. Only a silence is seen later |

In a call of over eight, a survey serves a member who only follows its hub for 250 ms, and anybody else for 20. Meanwhile each turn *glances* at its own seat, the hub's, the leader's and the writers'.
A view, a bulletin, a new hub, a sleep or a query ends the survey. So does a glance that finds something that bears on other seats: a quorum won or lost, another life, a shared site, an address.
Crowds had a cruder form of this, which it replaces. A follower also takes no turn for a status that only says who talks, since the links already have that.

**A wrong guess.** The first form ended the survey whenever a seat's site differed. A bulletin leaves out a site that nobody shares, and the member's own status has it, so on wide links it differed nearly every time. That left 2,713 surveys.

The chores were then read for work that no seat needs. The election sorted all seats, and asked of each whether it was revoked. The hub copied and sorted the late even when it might probe none. Each turn listed whom a vote would drop, and searched all seats for each returner.

## What each gains

Simulated at `--computing 1`, in the two seconds of a heal, less steady talk. These are single runs, but for the split, which has three seeds.

| | Before | With glances |
| --- | --- | --- |
| Seven of 50 return: surveys, for each call | 2,829 | 309 |
| Seats read | 130,600 | 18,800 |
| Priced processor time, ms | 1,463 | 1,210 |
| The 33/27 split heals: surveys | 5,737-6,736 | 616-672 |
| Turns, times their seats | 291,000-337,000 | 169,000-193,000 |
| Priced processor time, ms | 3,568-4,204 | 3,121-3,211 |

On its own seed the split's priced time rose, from 3,474 to 3,646, with 10,000 more datagrams. The other three seeds had 24,500 to 32,400 before and 26,400 to 30,200 after.

Once a side returned in one view, and the links sent less, we switched only the glances and the leaving of statuses to the hub off and on again, in one run each.

| | Off | On | Floor |
| --- | --- | --- | --- |
| Seven of 50: surveys | 1,428 | 136 | 150 |
| Turns | 1,353 | 786 | |
| Priced processor time, ms | 559 | 415 | |
| 33/27: surveys | 4,151 | 573 | 180 |
| Turns | 3,937 | 2,417 | |
| Priced processor time, ms | 1,512 | 1,111 | |

With the same switch, four fresh seeds each of `leader_lost`, `thin_links` and `radio_split` kept every promise either way. Their p99 went from 315, 1,261 and 1,605 ms to 271, 1,206 and 798, which may be luck. The longest gap of `radio_split` went from 120 to 240.

Under `perf`, a whole run of one such call had 1,499 samples in surveys before and 449 after, with the glances. The chores had 1,297 and 846, and all else 8,394 and 8,365.
So the chores of one turn cost 23 µs in place of 33, and the simulator's prices stay.

`bench/versus.py` played 200 fresh seeds of up to 20 peers. Seven failed before and seven after, all on `time`. `crates/lab/tests/surveys.rs` counts the surveys of a heal.

## What it costs

A follower may take a member for in touch up to 250 ms longer. It acts on no silence but its hub's, which it reads at each turn. A hub, a proposer and a member with no quorum are at most 20 ms late.

## Pinned seeds

Calls of up to eight kept every byte of their runs, by construction. Of the larger tests, all traps were played, and a third of the found scenarios. Three went red.

| Test | What it showed | Fresh seeds that fail, before and after |
| --- | --- | --- |
| `nobody_repeats_for_a_listener_who_has_missed_only_the_end_of_a_talk` | The talk ends just too late for a bulletin, and the listener searches | 7 and 6 of 24 |
| `unheard_group`, seed 2 | One of the group is dropped a view before the rest, who lack its key until they are dropped too: 620 ms | 0 and 0 of 48 |
| `left_call_gains_a_companion`, seed 1 | A marked gap no longer showed | Not counted |

## Those who are cut off

A member who hears nobody knocks at its own call's doors every 20 ms, and had a second timer for the neighbours, of 10 ms. Each was a wake, and a turn.
The lookout now takes two neighbours in one turn, and waits for the other timer if that is within a tick. It knocks as often as before. This changes runs of small calls too.

| Turns of the cut-off in 6 s, in 100 crews | Before | After |
| --- | --- | --- |
| For the lookout | 20,612 | 1,628 |
| For their own doors | 13,415 | 17,910 |
| In all | 38,817 | 24,171 |

The second row rose because a turn counts under the first timer that was due. With [the leader's mends](a-crowds-leader.md), 5 of 250 fresh seeds failed, against 6 before.

## Statuses and bulletins

We suspected that these grow as the square around a new view. **They do not.** When seven of 50 return, the membership asks for 18 statuses and 18 probes in each call, and for no more bulletins than in steady talk. When 27 of 60 return it asks for 37, 111, and 36 bulletins.
The hub also beats to its two watchers every 20 ms until a second after the last view. That is the same at any size, and buys a quick takeover. Nothing was changed.

## What is left

A follower still takes about eight turns a view: the proposal, its commit, the stint's end, two writes, the certificate, the turn that this stirs, and a tick. Those cost about 0.2 ms in all.
**A crew still surveys at every turn,** about 120 times a heal against a floor of 15. Its cost is the turn's, and not the seats'. To leave word of talk to the hub there would save a third of a follower's turns in steady talk, which we estimate at 0.3% of its processor time. It was not built.
