# A damaged card handed its calls to the next one

Area: storage. Status: fixed.

**Found by** the model that tried to break the fixes of the store.

**How it showed.** Over a damaged card, `init` took a colleague's card without `--replace`, and left the saved calls there.
A record does not say whose it is, so the new device would have started from the other's promises and votes. And the owner's
own new card kept the call of [a channel that it had lost](new-card-old-channel.md).

**Cause.** Both checks needed the home to open, and were skipped if it did not.

**Fix.** The calls stay only if the name that the home last used is the card's, and one of them seats the card's device.
Otherwise they take `--replace`, and go. A seat alone is no proof, since a call seats colleagues too.

**Tests.** `a_damaged_card_gives_its_calls_to_nobody_else`, `a_new_card_takes_a_channel_away_though_the_old_one_is_damaged`.

**Cost.** If `name` is damaged as well, the owner needs `--replace`, and goes back by channel or ticket. Two members of one
call who share a name cannot be told apart.
