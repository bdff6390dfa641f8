# A forged claim of a full radio slowed a join

Area: transport. Status: fixed.

**Found by** an earlier review, which listed it as a known fault.

**Seen.** An entrant has no key, and reads the radio's queue from a byte in the clear. With that forged and 17 to 39%
loss, most joins to a call of 20 took 1.5 to 10 s, against about 0.2 s. With no loss nothing is repeated, and it made no difference.

**Cause.** Every retry waits for a multiple of the queue, and a claim was believed at once and in full, for up to
2.4 s after the last one.

**Fix.** A claim is held against what the entrant sees itself. It is believed up to an eighth of the time for which
claims have been coming. A knock or pulse that is answered sooner than the claimed queue refutes it for 900 ms.

**Test.** `a_queue_that_is_claimed_to_an_entrant_does_not_hold_up_its_join`. The slowest of its thirty joins takes about a second.

**Cost.** On a radio that really is full, an entrant's first retries are as quick as on an empty one.

**Failed tries.** The first two tests passed without a fix, because they lost nothing before the first answer. Refuting
by answers alone mended a third of the slow joins: in the rest the first knocks were lost.
