# A replacement card stayed off the channels where a twin had been

Area: organisation. Status: fixed.

**Found by** the third tester of the operator's tools.

**How it showed.** A copy of a card put its owner out. With her new card, `up` never joined that channel, and said nothing.

**Cause.** Giving way to a twin was saved as if she had left.

**Fix.** That line now names the device, and does not count for another.

**Test.** `a_replacement_card_is_on_the_channel_where_the_old_one_gave_way_to_a_twin`.

**Cost.** A line of `left-channels` may have a tab and an id. One that was saved before still needs `muster join CHANNEL`.
