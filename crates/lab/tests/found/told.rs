//! People who are left out beside a frozen call, and must be told in time.

found! {
    newcomer_promised_by_a_thief;
    promised_by_a_stale_quorum;
    signer_dies_as_all_gather;
    told_late;
}
