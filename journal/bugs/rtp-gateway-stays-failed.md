# An RTP gateway stayed failed after its network was back

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** The route was gone for 5 s, over the end of a transmission. Half a minute later a `say` to that gateway still waited.

**Cause.** Only a packet that was sent cleared the fault. Packets need talk, and `say` waits for a listener.

**Fix.** A gateway that has failed tries to send silence until one packet gets out. It also asks the system for a route twice a second, so that a loss is known before anybody talks, and joins its multicast group again, in case its adapter is a new one.

**Test.** `an_rtp_gateway_is_a_listener_just_while_it_has_a_route_though_nobody_talks`. Joining again has no test.

**Cost.** The far side gets 20 ms of silence after an outage.
