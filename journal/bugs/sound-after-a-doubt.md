# Somebody who was let in got talk from before that

Area: secrecy. Status: fixed.

**Suspected** when [the same leak](../deputies.md#what-went-wrong) was mended for the end of an exclusion. That mend acted only on a device that holds a deed.

**Cause.** A member can be kept from hearing while it has its seat, and then be cleared with no new view. What keeps the past from a newcomer goes by views, and so saw nothing. Old sound waits in three places.

| Where | For how long | Shown by |
| --- | --- | --- |
| Frames that wait for a view's key | Up to 260 ms | `frames_that_wait_for_a_key_do_not_reach_whoever_is_let_back_meanwhile` |
| The frames that a speaker with no seat keeps for repairs, and seals only then | Up to 2 s | `a_companion_who_is_let_back_is_sent_no_repair_of_what_it_was_not_to_hear` |
| A pipe, a sound device or the encoder | As long as that stalls | `sound_that_waited_in_a_pipe_during_a_doubt_does_not_reach_whoever_is_then_let_in` |

The third was not suspected, and was open for deputies too.

**Fix.** `Media::shut_out` itself gives up what is not yet sealed whenever it lets anybody back, so no caller can forget to. The separate call is gone, and so is the test for deeds.
And the call's audience counts that moment as the gain of a listener: older sound goes only to the seats that are older than the cleared one's.

**Cost.** At that moment the other listeners lose the frame or two that were in the microphone, as they can at a join. Those with a newer seat lose whatever had waited in a pipe.

**Wrong guesses.** The second place cannot be reached by a person's tap, which needs a seat: a test that tried was given up. And the third test at first failed with and without the fix, because the lab went on talking for that peer.
It was shown to fail again, once that was put right.

**A fourth way, mended later.** A device noted whom it shut out only when it spoke or got a key. So a doubt or an exclusion that began and ended during one stall of a pipe was not noticed.
It now notes that whenever its membership has looked at its state, which walks the members anyway. The test is `sound_that_waited_in_a_pipe_does_not_reach_whoever_was_shut_out_and_let_back_meanwhile`.
It too passed at first without the fix: the exclusion cancelled the tickets, which brought a key. So it now plays on a side with no majority, where it was seen to fail.
