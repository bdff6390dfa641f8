# How the leader is picked and replaced

Area: membership. Status: decided.

## The problem

Single-decree Paxos is safe with any number of proposers, so the leader is only a matter of time. It
matters twice. With a leader that owns round 0, a change takes one round trip and not two. And when
the leader dies, every join waits until somebody else proposes: in `leader_lost` about one join in
ten lands in such a gap, so the takeover *is* the p99.

## Who leads

| Option | For | Against |
| --- | --- | --- |
| The most senior member, by rule | Nothing to store | A senior member with a bad link or a full disk comes back as leader after every return |
| Rotate with each view | Warms the MLS tree | Every request must find a moving target, and every dead member is a dead leader in turn: a busy call lists about five |
| **Each view names its leader** | Stays with whoever last proved that it can commit. A ticket can name it, which saves a joiner one trip | A takeover must commit a view, even an empty one |

The last was built. The empty view turned out to be useful: the takeover happens when the leader
dies, not when the next joiner is already waiting.

## One ranking for every cause

The starting design lists the causes of a takeover separately: silence, no progress, hanging up, being
expelled, lacking the key. Each would have needed its own trigger and its own race. They became one
sort. A heartbeat carries four flags (no quorum, no key, leaving, disk trouble), everybody sorts the
members by them, and the leader is *contested* when it is not first. A leader that hears nobody says
"no quorum" itself, and its links fail the two-way test besides.

A timer for "a change is pending and nothing happens" was left out on purpose. A pending change can be
waiting rightly, for a drop or for the people, and a timer would then change leaders for ever. The one
case that flags miss is a ballot that members have answered and that never ends. That has a timer,
because the ballot may have been chosen.

## Asking first, without an extra round trip

Raft's pre-vote keeps one member with a bad link from disturbing the rest, at the price of a round
trip in every real takeover. Here the first phase is the pre-vote. A member holds a `Prepare` and
answers it only once it suspects the leader too, and the candidate makes its own promise last. A false
suspicion then changes no acceptor's state at all.

## How fast to suspect

A takeover after a busy leader's death is detection plus four round trips: a first phase and a vote to
finish its last proposal, then the same again for a view that names the heir. Detection was 345 ms of
the 630.

| Design | Detection |
| --- | --- |
| Everybody alike (`adc3fcc`) | Wait for a heartbeat and 40 ms, probe, suspect a round trip and 100 ms later |
| **Three watchers** | For a second after each view the three most senior members probe after a 50 ms lull, and suspect a round trip and 60 ms later. The rest agree if they too have missed a heartbeat when they are asked |

Making all 59 that quick was ruled out on paper: every lull would bring the leader 180 probes. Both
designs were run in the simulator. The lossy call is `busy_call` at 30 members, 3 changes a second
and 5% loss in runs of four, with a leader that never fails.

| | everybody alike | three watchers |
| --- | --- | --- |
| `leader_lost`, on the air p99, seeds 11 and 12 | 635, 653 ms | 508, 540 ms |
| the same, remove p99 | 595, 576 ms | 450, 463 ms |
| lossy call, first phases begun in 30 s, three seeds | 18, 14, 17 | 20, 16, 18 |
| lossy call, slowest on the air | 357, 378, 1,359 ms | 488, 429, 527 ms |
| false evictions, in any run | 0 | 0 |

The watchers were kept. The expected price, false evictions, did not appear, and cannot: suspecting a
leader evicts nobody. That takes 2 s of silence and a majority's word. The lossy call's slowest sample
may be a little worse, but three seeds of about 70 samples each cannot show that.

## Handing over

MLS forbids a member to commit its own removal, so a leader that hangs up needs somebody else to
propose. With a first phase that is 1 + 2 + 2 + 1 one-way trips. Signing round 0 away, unused, makes
it 1 + 2 + 1. In `two_people`, where the leader leaves, `remove_ms` is 164 to 194 at 30 ms a trip.

It had a cost that was not foreseen. Round 0 is safe only while its owner signs it once, and here the
owner is about to be a former member. A leader whose expulsion was chosen at its heir's round 0 could
use round 0 again, at a member who had missed that, and outrank the heir in a later first phase.
Ranking the leader's own round 0 lowest stopped that, but not a second handover to another heir. The
rule that holds is simpler: no step at round 0 may expel the leader. That expulsion takes a first
phase, and its round outranks anything that the leader can still sign.

## Wrong guesses

- *The heir can be any member that is in touch.* "In touch" tolerates 0.5 to 0.8 s of silence, and
  suspicion of a leader only 0.3 s. In that window a successor that was itself leaving named the
  suspect as the next leader, took over again, and named it again: four empty views in 150 ms (search
  seed 291 at the time). Candidates must now have been heard within a heartbeat and two probes.
- *Adoption is rare.* It is the common case when a busy leader dies, since a proposal is in flight
  most of the time. The adopted view names the dead leader, so a second takeover follows at once.
  Silence is measured on the link and not per view, so the second needs no new wait.
