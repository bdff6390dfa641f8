# Two peers beside a carrier sent it thousands of packets a second

Area: transport. Status: fixed.

**Found by** a tester (a model), with real processes: 8,000 to 15,000 a second, for seconds after a join or a restart, between two who reached each other directly.

**Cause.** An echo through a carrier is refused while the direct way works, so that path stayed unproven. But whatever came by an unproven path drew a challenge,
the refused echo too, and each echo carried a challenge of its own. Every datagram that came refilled the allowance for the next.

**Fix.** One rule says whether an echo along a path would count, and nothing that comes by another path draws a challenge. A link that is failing still challenges the carrier.

**Test.** `one_datagram_through_a_needless_carrier_draws_few_others` in `links`.

**Cost.** None was seen. The tests of a carrier's takeover pass as they were.

**Elsewhere.** By reading, no other echo is refused: one by a direct path or a relay always settles its question.
