# A talk stayed on a guessed relay that had gone

Area: transport. Status: fixed.

**Found by** `only_an_early_leaver_stays_put`, on seed 1, once another change had dealt new luck. It showed on 1 seed of 200.

**How it showed.** A listener who had stayed put missed 760 ms of a talker who had changed address.

**Cause.** Just before, the talker had moved its talk onto a relay, on a guess, and the relay then changed address too. The listener still wrote to the talker's old address, so only the talker could show the way back.
It tried that every 400 ms, and one try was lost. It had known for half a second that the relay did not answer.

**Fix.** A guess ends when its relay stops answering, and the talk goes the direct way again. A proven relay is kept, and so is any where packets are dear, since a late reply is there more likely in a queue.

**Test.** `a_talk_leaves_a_guessed_relay_as_soon_as_that_stops_answering`, in the links' `paths`, was seen to fail.

**Wrong guess.** That the listener's datagrams arrived, and the budget held back the answer. The timeline says "reach" of a datagram to an old address too.

**Cost.** If the guess was right and the relay only lost some packets, the talk must find it again.
