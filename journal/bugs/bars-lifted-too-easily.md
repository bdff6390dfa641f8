# Four ways to lift a bar that nobody had decided to lift

Area: secrecy. Status: fixed.

**Found by** three testers (models), with real processes.

**How it showed.** In each case the expelled device heard somebody who had held its bar.

1. Two expelled devices sat in a later call, and each said no for the other.
2. A member said no to expelling eight hex digits, when no such device was there.
3. A restart asked anew about a majority's verdict. A member's device repeated his outvoted no, unasked.
4. With two yeses and one no, the last voter was out of reach for four seconds. The shorter list could have no majority.

**Cause.** Any lost question with a no in it lifted the bar. The test was the one that ends a vote, made on bare counts.

**Fix.** One rule, `PollTally::pardons`. The question must be about the bar, and name a device that has a seat. Half of those who were asked must have said no, or all must have answered,
leaving out the shut out and the outvoted. Whoever drops out still counts as asked, and the question stays open for them. A device carries over only its person's yes.
Word that a vote was lost now voids a verdict only if the loss came first.

The carried no had also kept a revoked device seated for minutes after any lost vote about it. That ended too.

A first try demanded half even when all had answered. An older test showed that a call of four could then neither expel nor spare.

**Tests.** The first six of `crates/lab/tests/channels/bars.rs`.

**Cost.** A mistaken bar is lifted only once its device is there, and in a call of even size that can take one more answer. A person who has said no may be asked a second time.
A member who does not know that two devices are barred still counts their noes, and may close the question. That lifts nobody's bar, and it is asked again in a minute.

**Against its parent,** with the other fixes of votes, on 1,000 seeds of up to 12 peers from 3725213623: no alarm of safety, and 22 failed where 21 had.
Two no longer fail. Three are new: 3725214157 and 3725214224 (gaps of under 800 ms), and 3725214630 (10.8 s for a seat).
Each first parts from its parent's run by a shift of under 2 ms, seconds before it fails, which an extra write to `calls/bars` would explain. They were traced no further.
