# A ballot backed off while answers were still coming

Area: membership. Status: fixed.

**Found by** a failing test, while other faults were mended.

**How it showed.** A cap of 800 kbit/s appeared in a call of 30, and a leave took up to 5 s. `a_cap_that_appears_in_mid_call_breaks_no_promise`
allows 3 s, and failed whenever a change of timing dealt it bad luck.

**Cause.** The proposer had not found its cap, and its queue dropped most of the proposal. Its repeat brought all but two of the votes that
it needed. The next wait had been doubled, and measured behind that queue, so nothing was sent for over 1.5 s.

**Fix.** An answer to a repeat starts the waits afresh. Over 24 seeds of that story the slowest leave fell from 3.9 s to 2.7.

**What remains.** Each proposer sends its first proposal, 94 kB here, before it knows of the cap.

**Failed try.** A candidate that assumed the old leader's cap gained nothing, presumably because word of it came too late.
