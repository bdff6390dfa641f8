# A lost laptop could pass for any site to an Android phone

Area: equipment. Status: fixed.

**Found by** a tester (a model), who read Chromium's source. No phone was tried.

**Cause.** The limit to one name stood only in the root, whose key the laptop kept. Chromium's `TrustStoreAndroid` adds a user's roots with `AddTrustAnchor`, which does not enforce a root's constraints.

**Fix.** The root signs one intermediate with the same limits, and its own key is never saved. A laptop that finds an old root replaces it at its first start.

**Why the old root cannot stay.** It allows no intermediate, and any copy of the home has its key.

**Test.** `a_saved_root_vouches_for_its_own_name_and_for_no_other_name_or_address`, whose client now ignores the root's limits.

**Cost.** Each phone must remove the old certificate, install the new one and be paired again. Its identity, card and log stay.
