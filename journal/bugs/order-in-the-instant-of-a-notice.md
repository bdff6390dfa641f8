# The checker took a tie for knowledge of a notice

Area: testing. Status: fixed.

**Found by** the fault search, on seed 7000000151000314, and traced by packets by a tester (a model).

**How it showed.** An alarm of secrecy: a revoked device got an order from a sender that held its notice.

**Cause.** The sender was paused. It resumed, sent the order, and then read the notice, all in one simulated instant. The checker compared only times.

**Fix.** At equal times it compares the two places in that peer's record. To allow all ties would excuse an order that is written just after the notice.
The record has when an order is held, and not when it is sent, so this is as strict as the rule for unequal times, and no more.

**Test.** `lab_order_in_the_instant_of_a_notice`. The product's developer changed the checker, and nobody else has judged that yet.
