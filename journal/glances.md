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

Under `perf`, a whole run of one such call had 1,499 samples in surveys before and 449 after, with the glances. The chores had 1,297 and 846, and all else 8,394 and 8,365.
So the chores of one turn cost 23 µs in place of 33, and the simulator's prices stay.

`bench/versus.py` played 200 fresh seeds of up to 20 peers. Seven failed before and seven after, all on `time`. `crates/lab/tests/surveys.rs` counts the surveys of a heal.

## What it costs

A follower may take a member for in touch up to 250 ms longer. It acts on no silence but its hub's, which it reads at each turn. A hub, a proposer and a member with no quorum are at most 20 ms late.
