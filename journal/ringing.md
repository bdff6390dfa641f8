# Ringing one person, with no directory

Area: organisation. Status: decided.

This was written afterwards, from the code, its commits, its tests and `bench/ringing.py`. What was tried
before the first commit (`16356ad`) is not on record, so no rejected design is claimed here.

## The problem

`muster ring NAME` must find one device among thousands. No device holds the roster, there is no
server, and multicast DNS must not say who is where. So the caller has only a list of addresses.

## What was built, and what each part buys

| Choice | Why | Test in `crates/node/tests/ringing` |
| --- | --- | --- |
| The caller knocks at every neighbour, at a gate derived from the organisation's secret and the name | Only the wanted device can open the knock, so the rest send nothing | `one_of_five_hundred_is_found_and_the_rest_send_nothing` |
| Both ends then sign the two incarnations and the callee's nonce, with their cards' keys | Every card holder knows every gate, so passing one proves nothing | `a_recording_of_a_ring_rings_nothing…`, and `knowing_the_gate_proves_nothing` in `lines.rs` |
| Each end repeats its latest word every 500 ms | No message depends on another, so a loss needs no recovery | The stories run under loss |
| The callee starts an ordinary call when it answers, and sends a ticket | A declined ring leaves no record and no key, and the five promises need no new argument | `nothing_exists_until_the_answer…` |
| A name is rung only once every address has been asked three times | Two people may share it. A callsign is unique, and rings at once | `a_shared_name_rings_nobody…` |
| Whoever is left alone hangs up, and so does whoever is out of touch for a minute | The microphone is open, and must not come back to life hours later | `silence_ends_every_stage` |

## What it costs

The search is linear: 500 knocks a second. The simulated figures are in [earlier-figures.md](earlier-figures.md#ringing), and were
reproduced to the millisecond for this note. Among 500 devices a callsign takes 0.6 s and a name 3.4 s,
which is the price of the three rounds. With the 1,024 neighbours that a LAN may show, three rounds
would take about 6 s of the 8 that a ring looks for. That is arithmetic, and was not run.

The cost of being up was first measured too briefly: discovery is busy at first and repeats itself
every two minutes, so `b8c9e7e` made the benchmark wait out the start and cover a whole cycle. `a471aba`
closes the sound devices while there is no call, and `fd5c2b5` has the page let go of its microphone.

## A wrong first rule

At first an answered ring left the microphone alone if the person was "talking by hand" on another call,
so as not to cut a sentence short. That covered a microphone that had been left *open* on a channel. The
person then spoke to their caller, and the whole channel heard it while the caller heard nothing. Now
only a held button keeps its call (`2fd7d99`). The page's test failed on the earlier binary.

## Left undone

Nobody passes a ring on. So two people with no direct path cannot ring each other, though they can
share a channel through a third.
