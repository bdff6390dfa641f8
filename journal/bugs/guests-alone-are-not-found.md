# Guests alone are not found

**Found by** the fault search, once it drew guests: seeds 100000000000024, 100000000000108 and 100000000000144. **It is open,** and no fix was tried.

**How it shows.** A channel's call has only guests left. A card holder who comes on the channel is told that there is no call, or opens another, and the two stay apart.

**Cause,** from reading. A seeker believes only an answer that bears a pass, and a guest has none. Nor has it a ticket for the other call.

**Test.** `a_card_holder_finds_the_guests_whom_it_has_left_on_a_channel` is marked.
