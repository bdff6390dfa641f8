# Voice passes through a peer at rest

Area: speed. Status: decided.

**A talker in a call of four asked all its parts what they had to do 482 times a second. It now does so under 50 times.** Those are the simulator's counts, under `rounds of the peer` in a census.

## The problem

`Peer::poll_action` made a *round* whenever it had nothing in hand: every branch's three layers, the bars, the notices, the calls' leads, the notes, orders, plan, rings and introducers. A wake made two to four.
`poll_timeout` asked all of them again, twice. Each answer is quick, but [cold](cold-wakes.md). In a profile of `fleet_heal` those questions took about 14% of all processor time, and opening and playing the frames 12%.
An earlier estimate, of 3%, was for one call and one round.

## The options

| | Why not |
| --- | --- |
| Make each part's question cheaper | There are some thirty, and each costs its first line of code and of data whatever it does |
| The driver skips the round after a wake that only played frames | It cannot tell a frame from a command, since both come as tasks. And the simulator would not play it |
| Skip it whenever voice has come, and make one every 100 ms in any case | A text that shares a wake with a frame would wait |
| `Peer` dereferences to its parts, and marks itself in `DerefMut` | No method could forget. But the whole interface would hide behind a pointer's trait |
| **A flag that every change sets** | Chosen |

`Calls` sets the flag in each method that lends out a call, so the compiler covers those. Some forty methods that change other parts call `stir`. So do all timers, every event of the links but voice and a status, and every advance of membership.
While the flag is clear, only a branch that has taken a datagram or a frame works, and the others give the timer that they last gave. A peer rests only after a round that found nothing, and never while a call has two branches.
Some parts look at the time with no timer, so a round comes every 200 ms of voice in any case.

It is in `Peer`, so the simulator and the search play it. The check of who may hear a frame is still made for each frame.

**A forgotten `stir` costs time, and nothing else.** Debug builds compare the resting timers with the real ones at each question. That found one at once: a datagram that leaves through a carrier moves its client's timer.

Tests: `crates/lab/tests/traps/wakes.rs`. [The beat](wakes-on-the-beat.md) has the times of both changes together.
