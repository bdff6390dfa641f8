//! People who are left out beside a frozen call, and must be told in time.

found! {
    newcomer_promised_by_a_thief:
        may_show("Somebody who is left out can be told late", [Untold], 1.9..=9.0);
    promised_by_a_stale_quorum;
    signer_dies_as_all_gather;
    told_late;
}
