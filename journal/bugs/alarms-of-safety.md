# Alarms of safety that had been set aside

Area: testing. Status: fixed.

**Found by** the fault search and the check from outside. Each had been read as false, or not traced. They were traced again here by a developer (a model).

| Alarm | Verdict | What was done |
| --- | --- | --- |
| Seed 7720000000189: a restarted peer on the small side of a split takes a silent seat in a relative | **True** | [Below](#a-quorum-of-presumed-seats) |
| Seed 61000000324, on source that was never released: a text can be opened by somebody who joined after it | **True there, and not here.** That source bundled notes that had no view for an audience under one drawn key, though their readers differed. Here notes share an envelope only if every member of one view may read each | `texts_from_either_side_of_a_join_share_no_envelope`. The first guess, that the lab had recorded the text before the view that its waking sender had installed, was wrong |
| Seed 7710000006369: a signer of a closing talks to a barred device that the successor has admitted | The checker's. Everybody in that call and its ancestors had lost the bar with their disks. The one who still had it had never met them | Only those who had been in that line of calls by that admission count as remembering. A first change counted later seats too, so only the shortened scenario, `lab_bar_of_another_line`, held. The device does hear the call: that is a [lost bar](bar-lost-with-old-disks.md) |
| Seed 7710000007492: a peer with two records enters a third call | The checker's. The person had moved on from the first call and hung up the second, and then asked for the channel. The first record was a leftover, which two restarts in turn found and did not show | The checker knew a leftover only at the first restart. It now follows it through any number |
| Seed 31000000099: a barred sender can open its own text | The checker's | A sender is no reader |
| `split_33_27_on_a_channel` on starved cores: more frames are played than were spoken under a seat | The check's, as far as it can be told: the first record is lost. A speaker switches keys with the certificate, and prints `view` once that is saved. The rule allowed 250 ms for that, and it took up to 2.6 s. In an earlier trial, a program that printed each frame's number played 8.5 million, none from a seated speaker whose view omitted the listener | The time is taken from the speaker's log. A listener that is stalled for seconds can still raise the alarm with its backlog |
| `three_sites`, seed 16: a site reports a view 265 ms after it is cut off | The check's, for the same reason. The certificate had votes from beyond the cut | A view that the log has from before the cut is no change by the minority. That record was not judged again |

Three more rest on reading alone, since none came back. A scout plays those of its own call who have moved first, and has a voted seat for that.
A speaker who catches up talks to the newest view that it has. One who wakes seals frames before it has read the view that bars a listener, and none after.

## A quorum of presumed seats

**Cause.** A seat counts as in touch for one patience from when a peer learns of it, so that a newcomer is not missed at once. Peer 11 caught up through seven views, and as hub told peer 12 that
nine members were there whom neither had heard. Queues had stretched the patience to over a second. Peer 12 took that for a quorum, and set out to scout.

**Fix.** A scout sets out only if those who have shown a sign of their seats are a quorum.

**Test.** `crates/lab/tests/secrecy/scouts.rs`.

**Cost.** A call that has only just doubled starts a merge at the next answer.
