# An RTP gateway went deaf, and reported no fault

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes. The third row was a lead, and the last was found by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Nothing was heard after 21 replugs of the adapter | [An earlier fix](rtp-gateway-stays-failed.md) joined the group on each new interface and left none. Linux allows a socket 20, and the error was dropped | A new interface, or the end of an outage, gets a new socket. A failure to make one is a fault |
| Nothing was heard with the host's own address in `--rtp-listen` | A socket that is bound to one address gets no group's packets | It binds to the group. The address names the network, unless `--rtp-interface` does |
| With its cable pulled it still counted as a listener | Linux keeps the routes of a link with no carrier, and sending succeeds | The route's own address must be on a link that runs |
| Eight units that sent only keep-alives kept the one talker out | Each sender took one of eight places | 64 are followed, and the loudest eight mixed. Those with nothing to play make room |
| Talk during an outage was thrown away, and its speaker not told | RTP always counted as keyed | It does not while it has failed, so talk waits as for a rig |

**Tests.** `a_gateway_hears_its_group_after_more_replugs_than_a_socket_has_memberships`, `a_gateway_that_listens_at_its_own_address_hears_its_group`,
`talk_waits_for_a_gateway_s_lost_network`, `a_gateway_whose_cable_is_pulled_has_failed_until_that_is_back` and `senders_of_nothing_or_of_silence_keep_no_talker_out`.

**Cost.** The interfaces are listed twice a second, a fault ends up to 0.5 s later, and up to 64 streams are decoded.
The link of a link-local address is not looked at.

**What failed.** The first fix took an empty list of interfaces for a sandbox's, and so missed a host's only cable. Its test had two links. The tester's own probe showed it.

**Left as it is.** Sound that has waited for 1 s is dropped, so a stall of 1.5 s on RTP's network loses 0.5 s. Packets that repeat their numbers and timestamps within 0.5 s cannot be told from copies, nor a renumbered transmission of one packet from a late packet.
