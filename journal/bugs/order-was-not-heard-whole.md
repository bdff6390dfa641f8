# An order was cut short, aired too late or never, or drowned talk

Area: equipment. Status: fixed.

**Found by** testers (models), with real processes.

**How it showed.**

1. A radio aired an order 13 to 20 s after its cancel, if the frequency had been busy. After a spell of 50 s it did not air it for five minutes.
2. Talk during the voice went out 18 dB down, or was recorded so, and its speaker was not told.
3. A radio aired the orders of every channel on its card.
4. If the voice never came, the radio was keyed every 13 s for good.
5. On a device in no call, the voice stopped after 3 s.
6. `--record` kept no order's voice.
7. The terminal showed 240 characters of an order, and so hid the warning that its sender was revoked. `b` did not show the rest, as it said.

**Cause.** The first two had one: an order was mixed as for a person, and the radio took the mix for talk. A play counted when it was mixed, and then waited in
a queue that no cancel reached, and that drops what is 30 s old. In 4 only a play with its voice counted. In 5 only a call kept the loudspeaker open.

**Fix.** The radio is given the order itself. It airs that in a transmission of its own, once the frequency is clear and no talk waits, begins again if the rig fails, and says when it is done.
Talk that comes meanwhile waits for it, unless it is urgent. Letting all talk interrupt was the other way, but a busy channel would then never hear an order through.
A recorder or a pipe does not lower talk. Plays count with or without the voice, and begin again when that comes. `b` pages through every card that is cut short, an alert's too, and the warning stands first.

**Test.** The last three in `crates/voice/tests/voice/radios.rs`, `talk_is_lowered_under_an_order_only_where_somebody_listens`, `tests/commands/orders/heard.rs`,
`an_order_whose_voice_never_comes_is_played_twice_and_then_rarely` and `all_of_a_long_order_is_shown_in_no_call_and_so_is_a_warning`.

**Cost.** Talk waits up to 16 s for a radio that is airing an order. In a WAV recording or a pipe, talk and an order's voice lie over each other at full level.
A recorder that restarts records a standing order's voice again.
