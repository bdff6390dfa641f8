# Two tests of gateways waited for an event that they had thrown away

Area: testing. Status: fixed.

**Found by** a run of CI on a loaded machine.

**How it showed.** They waited in vain for a gateway to transmit.

**Wrong guess.** That the wait for a clear frequency after a stall never ended. It does, also once the source has ended: `a_gateway_whose_source_has_ended_still_keys`.

**Cause.** A gateway is on the air before its view is saved. The tests' harness forgot all events up to the view's. With each sync slowed by 100 ms or more, both failed in four of four runs.

**Fix.** The harness keeps the radio's events. The product was right.

The same slow disk failed `talk_waits_for_a_gateway_s_lost_network` in 10 of 10 runs. It spoke before its second listener had a seat, and `say` rightly gave 12. It now waits for both.
