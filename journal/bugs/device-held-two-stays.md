# A device held two stays, and lost texts

Area: messages. Status: fixed.

**Found by** a tester (a model) with real processes, and the search.

**How it showed.** A member took a hang-up back in a split, and kept its seat. Hours later it could lose a text at its next restart. So could one that had asked at a frozen call, opened its own, and then been seated on the first request.

**Cause.** The seat named one stay and the device wanted another, which it brought at its next return. The author took that for a hang-up.

**Fix.** [The rules of a stay](../rules-of-a-stay.md): such a device [has its seat mended](../a-stay-changes-in-place.md) at once. A call that it opens has the stay of its open request.

**Test.** `a_hang_up_that_was_taken_back_costs_no_later_text`, and the scenario `two_stays`.

**Cost.** One more view after a hang-up that is taken back.
