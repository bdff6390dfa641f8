# No relay was sought to a member who seemed absent

Area: transport. Status: fixed.

**Found by** the review of merges, and the fault search.

**How it showed.** After a heal that left one link broken, or after both ends had moved, two members
stayed deaf to each other for good while both showed Live. In a large call whose leader lost two
members together, those stood in as hub, the two hubs duelled, and members in reach were dropped.

**Cause.** A link sought a relay only to a *present* peer. Only a bulletin or a direct packet made a
peer present again, and the bulletin came from the very hub that was lost. A hub, for its part, asked a
late member directly and in no other way, although everybody repeats its word.

**Fix.** `Links::seek` asks, and expects a reply. Whoever chases the late uses it, and so does a member
whose hub is behind a bridge. To a present member the usual search follows. To an absent one each
question tries two relays at most, six questions a second for the whole call, and none behind a queue.
A relay still passes nothing on to somebody whom it does not reach, so a dead member costs one small datagram a try.

A member with media for a seat and no address now seeks a relay at once. Before, its frames went
nowhere and raised no doubt. Why the hint can be missing was not traced.

**Tests.** `two_hubs_*`, `two_groups`, `unlucky_beats` and `no_address_*` in `found`; and in the traps,
`a_member_that_a_heal_leaves_with_no_link_to_the_leader_finds_a_relay` and its neighbour.

**Cost.** Up to twelve small datagrams a second from a hub, while a listed member is absent.

**Not taken.** Counting the lost hub as present would also have sent it audio, and let every link search without limit.
