# A device hung up by itself, after its person had asked to come back

Area: membership. Status: fixed.

**Found by** the fault search: seed 181026960.

**How it showed.** A newcomer to a channel hung up, asked again and was cut off. After the heal it showed Leaving, and was off the channel for over 10 s. Where the call had
closed meanwhile, it was still leaving when the run ended.

**Cause.** Cut off, it took its leave back, and so counted as on the air, which ended its search for the channel. Then it learnt that the leave had been recorded. A device that
finds itself gone, with no ticket and no search, takes that for an old disk that did not know of the leave, and hangs up. Most members have the call's ticket, but this one was too new.

**Fix.** A device on a channel remembers that it took a leave back, and then asks for a seat as one with a ticket does. A restart forgets that, so an old disk still rejoins nobody.

**Test.** `leave_taken_back_too_late` in `found`. Six of its nine seeds fail without the fix.

**Cost.** None.
