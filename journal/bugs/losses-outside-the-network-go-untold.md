# Words that were lost outside the network went untold

Area: voice. Status: fixed.

**Found by** a tester (a model), with real processes, on 0.6.0. A speaker was told only of frames that had not reached a listener's peer.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A speaker's peer stalled, or its phone was out for 1.5 s, and all were said to have heard | `Reach` knew only the frames that were sent | A press whose microphone has a gap of 400 ms counts as missed by all |
| A gateway stalled for 1.1 s, and nobody was told | All frames came, and the jitter buffer gave some up | It counts those, and their speaker is told of a word's worth |
| A reader of `--speaker -` paused for up to 2 s | Blocks were dropped before the output counted as hung | Whoever is played meanwhile is told |
| A listening phone was out for under 3 s | Its link reported no shorter loss | The same, once it has answered nothing for 1.1 s |
| In an urgent press, a member who had muted the channel counted for every speaker. So did a gateway without `--patch` for another gateway, whose `say` exited with 0 | A device listens to a call, not to each speaker | It tells each speaker whom it passes over, twice a second, and is left out of that one's *Heard by* |
| A press within 2 s hid who had missed the one before | The screens looked only at the last transmission | A press takes the place of another only 5 s after that one's end |
| A phone that was back was not told who had spoken | Its peer was deaf, never away | A handset is away while its phone does not listen, as on a roll call |

**What a review changed.** The first attempt took an output that stood still for 600 ms for a loss. That guessed at what the jitter buffer knows, and missed talk that began in the stall.
It told a speaker at every tenth frame, so a short one could go untold and a long one cost five packets a second from each listener. It lowered the count of a press for what the one before had lost.
And in an urgent press, the silence that stands in for a microphone hid the gap.

**Cost.** Two small packets a second from a listener to each speaker whom it passes over. A handset whose answer is overdue is asked every 120 ms, so that one lost packet is not taken for an outage.
A handset that unmutes a channel is told who spoke there.

**Still untold:** a phone's outage of under 1.1 s while it listens, and a microphone that is slow to give the first sound of a press.

**Tests.** `tests/commands/unheard.rs`, of which three were marked, and failed. `a_burst_is_reported_only_if_a_word_of_it_is_given_up`. For the page, `words that a phone loses out of range…`, which failed on the earlier build.
