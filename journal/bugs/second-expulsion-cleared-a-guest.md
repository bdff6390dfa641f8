# A second expulsion cleared the expelled's guest

Area: secrecy. Status: fixed.

**Found by** a developer (a model), by reading, and then shown in the simulator.

**How it showed.** A device was expelled, came into a later call, and invited a guest. That call expelled it too. Somebody who had only been shown the first bar then came, and the guest heard them.

**Cause.** The guest says that its host was expelled only after inviting it, and from which call. Only one who had seen the first vote knew that this was another.

**Fix.** With a bar, an entrant is told which call first voted it, and saves that (`Carded::expulsions`). And a verdict on a whole line stands until the guest has another ticket.

**Tests.** `a_second_expulsion_clears_no_guest_with_somebody_who_missed_the_first` was seen to fail on each seed. The one after it guards the innocent guest.

**Cost.** 48 bytes for each such bar, up to 32, in the word that an entrant already gets on a channel with bars.

**What remains,** by reading. A member who gains a bar as its call upholds an earlier call's is no entrant, and is not told. It takes a third expulsion to mislead that one.
