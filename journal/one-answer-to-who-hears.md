# One answer to "who hears me, and who is missing?"

Area: screens. Status: decided.

## The problem

Four stories were played with real peers and the page's socket, on 0.7.0.

| Story | Shown together |
| --- | --- |
| Three of four return from copied homes | *Cut off: 4 of 4. You can talk*, and *Nobody heard that* |
| A listener plays 314 of 375 frames | *Last heard by 1 of 1*, and then *Nobody heard that* |
| The only listener has no loudspeaker | A green *On the air*, and *Nobody heard that* |
| Nothing that the speaker sends arrives | *Cut off: 4 of 4. You can talk*, for 0.7 s |

One fact was worked out in five places. The banner counted who was in touch *or* heard *or* hearing, and learned of deafness by reading the button's colour.
The alarm for an unheard press sounded only while a screen polled, since drawing kept its state. And a vote takes the silent off the list in seconds, so a channel that had lost a site was green again at once.

## What was built

`Hearing` holds this device's standing, what its voice does, each other member with the reason why it does not hear, the lost, and who got the last press.
`session/hearing.rs` works it out and changes nothing. `hearing/words.rs` is every sentence and colour, and `Watch::tone` every tone on the subject. `hearing/` has no I/O and no clock.
State is keyed by `Origin`, so no move has to carry it. `Feedback`, `Group`, `Audibility`, `reaches`, the second `standing` and three places that sounded tones are gone.

The test lists over 50,000 calls of up to four members, and reads the sentences back as a person would.

| Choice | Other way | Why |
| --- | --- | --- |
| An idle call in which nobody listens says *Not heard* | *On the air, but not heard*, which no old test would have noticed | It still reads as a yes |
| *Cut off* counts only those who share the key, and is said only if they are no majority | Count all in touch | That gave *4 of 4* |
| A member hears only if it is in touch, or our own link to it works | All to whom sound is sent | Sound is sent for 0.4 s longer on purpose, and on a hub's word. Both are right for sending, and wrong as an answer |
| Somebody is lost after 3 s, and so is whoever the view lists as dropped | Only those whom this run has seen go | A restart of the post's laptop would turn every tile green. The price is that a newcomer is shown old losses, and clears them |
| The lost are a card, one for each site over all channels | A line in each call | Nine channels would show one shelter nine times |
| No tone for a loss | A tone | People drop out all the time, and it would mask speech |

## Receipts

A listener that heard well said nothing, and so did one that heard nothing and could not answer. That one rule was behind three bugs: six in a line, where the far ones played 0 of 161 frames and were not named;
`say` exiting with 0 after its listener restarted before it was asked; and an overloaded uplink that asked nobody.

Now up to 64 listeners answer each recap, and silence is never a yes. It costs one small packet from each listener for each press, and for each second if they are at most eight.
The lab's people ask for no recaps, so no simulated run has changed. Nor has the cost on a full radio been measured. Larger calls keep the old rule, since 500 answers to one multicast would fill a radio.

A receipt also overrules a suspicion. A listener who only seemed to be away, and vouches for every frame, is no longer named.

A gateway that stalled while talk waited for its radio was taken to have lost it all, so `say` exited with 12 though everything was aired. It now counts as lost only if the gateway restarts, loses its seat, or is still away 3 s after its last word.

| Run, with real processes | 0.7.0 | Now |
| --- | --- | --- |
| Six in a line: those who missed an order and were not named | 3 to 6, in 3 runs of 3 | None, in 5 runs. Four more never formed one call, which is another bug |
| A frozen call left behind: presses that were heard and said not to be | 4 of 4, in 2 runs | 0 of 4 |
| 20 members at 15% loss: listeners named after each of six messages | 1 to 4 | 0 to 2 |
| A site of two is cut off from four | Green throughout | Amber after 4.7 s, with one line for the site on two channels |

**Wrong guesses.**

- At first each branch's question had to be answered in that branch. After a closing the old one asks a dead life, so a message that was heard whole failed with 12. A receipt from either branch now does.
- A message that resumed within a second went on in the same recap, for which a listener who had restarted could not vouch. It now begins a new one.
- After a restart, those whom the view listed as dropped were lost *just now*, and had no callsign. A tester (a model) found that. No time is now given that was not seen, and the callsign comes from the call's record.
- A slow microphone was first told by its first frame's time of capture. The unit test passed, but with a stand-in sound card that took 0.8 s, 40 frames were lost untold: that time errs early on purpose. The tenth frame's arrival now decides.
- The button first said *Nobody hears you* before any sound had gone out. Whoever let go at once had then said nothing, and nobody was told of missed talk.
- The tile first said *3 on the air, 2 lost* in one line, and a tablet cut off the part that mattered. The trouble now takes the last speaker's line.
- A message first went back to the last receipt for every listener. That also covered talk which a dead gateway had yet to air, and changed an exit status that a test demands. It now goes back only for listeners with no known loss.

**Not done.** Whoever a move leaves off both lists counts as lost, unless the device's [book](stays.md) has their hang-up. It gets that from the trail of a closing, or by a fetch if it is among the first eight. Somebody who comes back to a larger call from a regroup has neither, and clears the name by hand.
A handset whose phone is out of range is shown as not listening, and not as lost: its laptop says the same of a muted channel. For the first second of an outage, the live count still includes the listener. Only a receipt at the start of every talk could change that, when the air is needed most.
