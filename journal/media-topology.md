# How frames travel

Area: transport. Status: decided.

## The problem

In a mesh of 60, a speaker sends 2,950 packets a second, about 3.8 Mbit/s. That is more than a field
radio has, and with everybody talking it costs a packet for every frame played. But a mesh has the
least delay and loss, and nobody's death silences anybody else.

## What was built

All three routes are in `crates/media/src/routes.rs`, and all are kept, because each wins somewhere.
For these runs `Speaking::routes` was edited to force one of them. One run each, seed 1.

Simulated: 60 members, 25 to 35 ms one way, 1% loss, 10 s, and four members killed at 4 s.

| Talking | Route | Delay p50 / p99, ms | Played | Gap p99 / max, ms | Packets, bytes a frame |
| --- | --- | --- | --- | --- | --- |
| all | mesh | 30 / 35 | 99.07% | 20 / 40 | 1.04, 162 |
| all | grid | 67 / 147 | 99.71% | 20 / 160 | 0.390, 129 |
| all | trees | 61 / 142 | 99.79% | 20 / 140 | 0.395, 130 |
| two | mesh | 30 / 35 | 99.29% | 20 / 20 | 3.20, 324 |
| two | grid | 58 / 138 | 99.78% | 20 / 40 | 3.18, 326 |
| two | trees | 59 / 138 | 99.87% | 20 / 40 | 3.24, 328 |

The p99 of forwarded frames is that of the 2% that are repaired. With two talkers most packets are
heartbeats, and forwarding saves none: it only moves the speaker's 59 packets a frame down to 7.

`full_call` with real processes, one run each on a shared 32-core host under other load:

| Route | CPU a frame | Packets, bytes a frame | Delay p50 / p99, ms |
| --- | --- | --- | --- |
| mesh | 15.1 µs | 1.001, 157 | 11 / 23 |
| grid | 9.2 µs | 0.286, 120 | 19 / 40 |

`thin_links` without its churn, and with the cap of 1 Mbit/s imposed after the call had formed:

| Route | Played |
| --- | --- |
| mesh | 17% |
| grid | 65% |
| trees | 82% |

So few talkers on wide links use the mesh, a crowd uses the grid, and thin uplinks use trees. The grid
fails on thin links because two talkers in one row overload the same forwarders. With everybody
talking, trees were expected to lose the grid's bundling. They don't, since talkers of similar rank
pick the same forwarders. The grid stays for crowds because its rows don't move when somebody stops
talking.

The last table, taken at 46d76d7, is a miss. Later trees played 80 to 89% on three seeds, with gaps
of up to 3.9 s. Every speaker there has seen a wide uplink,
so its first words flood the new cap. The links answer the delay with probes and relay searches, which
keep the queue full. The closing roll call then has five to seven talking at once.

## Routing around a failure

Routes travel in the frame, so a speaker can change them alone. Listeners report what is missing, and
not forwarders what they got: one signal then covers a dead, slow, lossy or capped forwarder, and one
that lacks the key. Reports of a stall come in time for the lost frames to be played after all.

Single losses on a direct route are not repaired. At 1% loss that would put the p99 of delay at the
repair time, for a frame that concealment hides.

## Finding a thin uplink

| Version | Result |
| --- | --- |
| Time the answers to one frame sent to all (9079e23) | found the cap, but had no figure for it, so repairs kept a full queue full |
| Send that frame twice, and trust the links' estimate (b325f4f) | less code, but the links sometimes missed the cap, and the speaker then flooded it |
| Both: our timing to enter the mesh, and their estimate for budgets (d536f9a) | harmed calls with no cap: see below |
| Only the links estimate, and media assumes no cap (f1df930) | no harm to those, but a cap in mid-call took 1.2 s to find |
| The same, and listeners testify that frames come later and later (42c6ee5) | kept: found in 160 ms |

The trial had one merit: a speaker on a thin uplink that nobody knew of lost no frame, where it now
has one gap. But every speaker began through forwarders, in calls in which several members are dead
at any moment, and two estimators could each be wrong. A call that forms on thin links learns its cap
from its own control traffic, before anybody talks.

A cap of 1 Mbit/s imposed on a formed call of 60 was then still a miss: 92 to 94% played, and gaps of
up to 920 ms. Every speaker had to flood its own queue once. `0791901` brought a trial back in a
cheaper form, two frames to everybody and a tree until the links have seen them leave, and the test
with no lost frame is strict again. [Thin links](thin-links.md) has the figures.

### What went wrong with no cap

`busy_call` had gaps of 260 to 500 ms, and once an on-air sample of 8 s. Forwarding was the suspect,
and a log of every frame's routes cleared it. There were four other causes:

| Cause | Why it was missed | Fix |
| --- | --- | --- |
| Links stayed on a relay that had died or left | the figures do not say which path a frame took | in the links |
| A speaker that woke from a pause read old reports of stalls as a flood, and fell silent | no test paused a speaker | only a lag that grows over several frames counts |
| A healed member counted its outage as loss, took that for a full queue, and assumed a cap | it costs one hop and breaks no bound | an outage is not loss |
| The lab silenced a returner on the strength of frames from before its drop | it takes a drop within a round trip of the return, and a lost burst | the returner talks on |

A flood also put nearly all of the speaker's links on relays, whose packets kept the queue full. No
relay is now sought or accepted behind a backlog.

## Columns that no uplink carries

A stream of packets takes about 70 kbit/s. Two hops on 500 kbit/s therefore reach some 40 listeners
at best, and a call of 60 played 45%. A third hop would cost 30 ms of every deadline. But only the
forwarder is short of room, and only if it carries every frame, so a column's members can take turns.

| Who forwards, four to eight seeds | 60 on 500 kbit/s: played | 60 on 1 Mbit/s: played | its longest gaps, ms |
| --- | --- | --- | --- |
| one member of each column | 45% | 99.5% | 120-300 |
| as few as have the room, in turn | 84% | the same | |
| all in turn, where one has not the room (kept) | 96% | the same | |
| all in turn, always | | 99.1% | 60-220 |

Always taking turns shortens gaps, since a dead forwarder takes one frame in eight. It was not kept,
because it played fewer frames.

## A listener that never heard a speaker again

A forwarded frame is believed only up to a second ahead of the last direct one, counted from when that
came. A joiner's direct frames can wait over a second for their key, and were dated when they were
opened. Every forwarded frame then looked forged, and on a thin uplink no direct one followed. One
gap lasted 15 s, to the end of the run. A frame is now dated by its arrival. A disbelieved frame also
keeps the listener complaining, which brings a direct one, and so covers a listener that slept.

## Wrong guesses

- **Loss would show a shrinking uplink.** The queue delays the evidence too: it took 400 ms. Listeners
  now report growing delay, which comes first.
- **Skipped frames mean a flood.** They also follow every healed cut. Speakers then paused to drain a
  queue that they did not have, and `busy_call` played 96.7%.
- **Reports are free.** The link took each for the start of a stream, and probed when no more came.
  Ending that took all-talking traffic at 1% loss from 0.43 packets a frame to 0.39.
