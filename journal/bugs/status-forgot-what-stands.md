# `status` hid a revocation, and a teammate on another release

Area: screens. Status: fixed.

**Found by** a tester (a model), who played a flood with real processes.

**How it showed.** A revoked device's `status` said only that it would ask again, though its page said "Card revoked". When half of a team had upgraded, the page said so for 15 s, and `status` never did.

**Cause.** Both are states, and were told as news. The peer's list of other versions only grew, so it could not be shown for good: it would have named a device that had long since been upgraded.

**Fix.** `status` and the screens take both from one place. The peer hails each such neighbour every 5 s. It forgets one that answers in its own version, or has been silent for 30 s.

**Tests.** `status_says_that_the_card_is_revoked`, which fails on 0.7.0, and `status_names_a_peer_of_another_version_until_that_is_upgraded`, which was not run without the fix. The tester's two scripts failed before, and pass.

**Cost.** Up to eight hails in 5 s, and only beside another version. The warning names addresses, since nothing else of such a peer can be read.
