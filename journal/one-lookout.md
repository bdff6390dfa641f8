# One lookout, and one way to show a trail

Area: merging. Status: decided.

## The problem

A peer had three lookouts in each branch that it held or tried: the seeker's, the channel's and the finder's. Each kept to a budget of its own, so the peer kept to none.
A knock did not say which branch it came from, so every knock of a relative was returned. Behind a queue, two peers returned each other's knocks without end.
In the scenario of seed 43000007588, which has a full radio, lookouts sent 84% of all knocks.

A straggler had two messages and two checks: one for the views before a stretch of the trail, and one for the stretch.

## The decision

- There is one lookout, in `membership/looking.rs`. Its three users only say where to look, and how briskly.
- Only the person's own branch looks, or one for which they gave a ticket by hand.
- An enquiry names the branch that asks, and a knock is returned only if that is news.
- A lookout that keeps going through the neighbours rests longer after each pass.
- A trail is stages of legs of the ordinary chain, and a deed may end a stage. One message carries them.

A seeker still has its own rota for the doors of its ticket and of its list. Those knocks ask for a seat, and set the time to be on the air.

## What it gains

It bounds the knocks of a peer, however many branches it tries. It did not mend `six_regroups_at_once`:

| Build | Seeds that break `progress` |
| --- | --- |
| Before | 11 of 12 |
| Tried branches idle, and no lookout for a seeker on a channel | 3 of 12 |
| Several variants of the final design | 6 to 8 of 12 |
| The final design, with the changes to links and entry of the same day | 29 of 40 |

The second row was the best of many tries on the same twelve seeds, so much of it is luck. Only the last row has seeds that nothing was tuned to.

The code has not shrunk. The files for seeking, looking, catching up, channels, trails, merging and crossing had 6,081 lines without their tests at `9a6fb81d`, and 6,444 at `4d64a2e3`.
That includes [other mends](why-progress-broke.md), changes to entry, and the accessors of three new parts. The aim was half.

## Tried, and left out

None of these did better than luck on `six_regroups_at_once`:

- a strict budget for sweeps;
- no lookout while a peer crosses;
- three times the patience with a branch that is being tried;
- keeping to the first offer;
- not leading on a newcomer who has hope of a seat;
- not showing `cut_off` while another call is in sight;
- holding newcomers off only once the trial has a voice, which also slowed the merge of lone branches from 3.2 to 3.6 s;
- giving a Regroup's stalled trial up unless its list grows (29 of 40 both ways).

A ticket that made a waiting Regroup found at once mended seed 600000159. But on seed 700018352 it founded a branch that nobody needed. It was taken out before it landed, with its test, `a_ticket_does_not_undo_a_regroup`.

## What is left

By its timelines, `six_regroups_at_once` is short of air. People who have waited for 2.5 s are told so and regroup, and each new branch costs more knocks and views. Branches then merge two at a time.

About one seed in 32 has a wait that begins before the test's mark, so any change to full radios fails that test about one time in four. It passes at `7a03f8d7` by luck.
In two such seeds, somebody had hung up and asked again. In one of those, the sweep spared their saved call's members for 8 s, and the budget allowed a request for a seat only every 2 s. Three mends were tried on 32 seeds, of which 20 broke `progress` without them:

| For one who has asked anew | Seeds that break it |
| --- | --- |
| Nobody is spared once they have waited 2.5 s | 17 |
| Nobody is spared after 2.5 s with no sponsor | 19 |
| Their requests rest for 1 s at most (on a later base) | 21 |

Each still had one seed outside the mark, so none was kept.
