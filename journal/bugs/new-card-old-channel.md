# A new card did not take its holder off a channel

Area: organisation. Status: fixed.

**Found by** the trial of a deployment.

**How it showed.** A device crashed on MED-1, was given a card without MED-1, and was started with `muster up`. It was back on MED-1, and heard it.

**Cause.** A saved call leads back on the device's own signature, and the new card has the same key. With no post, it came back as a guest.

**Fix.** `muster init` forgets the saved calls of channels that the old card had and the new one lacks, before it saves the card.
It cannot be left to the start, since by then nothing tells this device from a card holder who was invited as a guest.

**Test.** `commands`, `a_new_card_that_lacks_a_channel_does_not_go_back_to_its_call`.

**Cost.** The others drop the device, as after any crash. As before, only a revocation keeps out somebody who has kept the old card.

At first it passed over records of format 1, which `init` meets if it comes before the new release's first start
(`a_record_of_format_1_tells_its_channel`).
