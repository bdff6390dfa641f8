# The expelled's guests heard, once their line was broken

Area: secrecy. Status: fixed.

**Found by** a tester (a model) with real processes, and a developer (a model) by reading.

**How it showed.** A guest of an expelled device heard the bar's holder if it returned on its own guest's ticket, if its host had left, or if the call no longer listed the expelled.
And a regroup's bar shut out a guest whom its subject had invited before the split.

**Cause.** The holder followed each guest's present host, and only while an outcast was listed. To find no outcast counted as proof.

**Fix.** A guest traces its line to a card holder as it enters, and saves it (`channel/inviters.rs`). Each device judges that line once, by the bars that it had before it met the guest, and saves the verdict (`channel/hosts.rs`).
Until then a holder of such a bar gives it no sound, and its texts wait.

**What failed.** The first version passed every directed test, and raised the search's failures of `progress` from 41 to 63 in 1,072 seeds, mostly by shutting out innocent guests.
Their lines led to somebody who had invited in good standing. So a line now ends at a host who was welcome, and a guest notes each expulsion that it has outlasted.

**Tests.** `crates/lab/tests/channels/guests.rs`. Seven of its ten were seen to fail before. The other three guard what worked. The fix was not tried with real processes.

**Cost.** Wire 6 and home format 8. Each member asks each guest once for each seat, and saves the answer. A guest misses a round trip of a bar holder's speech as either enters.

**What followed.** [A second expulsion](second-expulsion-cleared-a-guest.md), [bars without dates](guest-judged-by-undated-bars.md) and [the upgrade](upgrade-misjudged-guests.md) each misled it. The line is still the guest's own word.
