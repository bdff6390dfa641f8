# A dead gateway's keyer unkeyed the next one

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** The rig failed while keyed, and the operator restarted the gateway before mending it. Once the rig was back, the first words were lost.

**Cause.** The old keyer was still trying to let go. It got through just after the new one had pressed the key.

**Fix.** A keyer locks a file of the home, one for each port, while it lives. The next one keys nothing until it has that lock.

**Test.** `a_gateway_does_not_key_while_the_last_one_s_keyer_may_still_let_go`.

**Cost.** Up to 0.5 s more before the first talk after such a failure. A gateway on another home, or one that cannot make the file, does not wait.
