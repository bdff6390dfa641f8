# Open: two calls stay apart if one finds only a member whom it bars

**Found by** the fault search: seed 191509703.

**How it shows.** A frozen call on a channel has voted a member out. That member and another regroup at once, and a third follows the one who was voted out. The other and the third have both just changed address. They never hear each other again.

**Cause.** The two founders knock at each other, and both answer. By reading, the call that should give way heeds no answer from a device that it bars, and has no address for anybody else there. The call that stays does nothing.
The lab's channels have no discovery, which on one network would give the address.

**Test.** `only_the_barred_is_found` in `found`, marked. It fails on its own seed only.

**Not tried.** The call that stays could have its other members knock at a relative that has not come.
