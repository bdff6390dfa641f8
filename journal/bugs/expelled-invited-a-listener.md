# The expelled invited a listener

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** In a later call of the channel, which had not barred it, an expelled device gave out a ticket. Its guest heard those who shut the device out.

**Cause.** A bar named one device, and no view says who invited whom.

**Fix.** A guest saves who gave it its ticket. While a call lists somebody whom a device bars, that device asks each member without a card, and keeps its sound from it until the answer (`channel/hosts.rs`).
It remembers the guests of the barred, and theirs, until the bar is lifted or they come on another ticket. Turning the ticket away would not have done: the expelled can lead, or have invited first.

**Tests.** `a_guest_of_the_expelled_hears_nobody_who_has_the_bar` and the next in `crates/lab/tests/channels/bars.rs`.

**Cost.** In such a call, a member whose card has not been seen misses a round trip of each bar holder's speech, and any text of that moment.

**What remained** is in [a later file](guests-line-was-lost.md).
