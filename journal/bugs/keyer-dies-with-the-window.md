# On Windows, closing the gateway's window left the radio keyed

Area: equipment. Status: fixed.

**Found by** a tester (a model), from reading only.

**How it showed.** It was not run.

**Cause.** Windows ends every process of a console that closes, and the keyer shared the gateway's.

**Fix.** The keyer is started with `DETACHED_PROCESS`, so it sees its input end, and lets go.

**Test.** None: no Windows console was at hand to close. What the keyer then does is tested by `the_key_comes_up_when_the_gateway_is_stopped_frozen_or_killed`.

**Cost.** None.
