# Three returners expelled with three yeses of six

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes, in [the new rule of votes](../whose-answers-count.md).

**How it showed.** Three of six were out of range while a fourth was dropped. They came back, voted at once, and the subject was expelled.

**Cause.** A device awaits only drops that it saw, and names them only with its answer. The one member who had seen this one never answered.

**Fix.** A member who hears an answer that lacks one of its names says so: to all in a small call, and otherwise to the sender and the leader.

**Test.** `returners_are_told_who_has_lately_dropped_out`.

The same tester had a large call forget a no that had hung up, which only its silent leader held. The same word mends that (`so_it_does_in_a_large_call`), once each yes is next repeated: for up to 1.5 s a yes may think that it has carried.

**Cost.** One message, only where members differ.

**That was not enough.** The subject's word was not taken, and yeses that all came within one round trip outran the correction. Both are mended by [counting a drop that nobody has timed](../untimed-drops-count.md) (`returners_cannot_outrun_the_witness_of_a_drop`).
