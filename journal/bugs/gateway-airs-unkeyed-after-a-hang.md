# A gateway plays talk to an unkeyed radio after a hang

**Still open,** and no marked test shows it.

**Found by** the check from outside, in `keyed_radio`: in its one run at `fd6b2eea`, and one of six at `02ea9608`.

**How it showed.** The gateway was stopped for over a second, and its keyer let go, as it should. As it woke it gave the radio about 0.2 s of talk at once, before the key was down again.

**Cause,** by reading. `Keyer::state` is the last line that was read from the keyer. On waking, the thread of the sound can run before the one that reads that the key is up.

**Fix.** None was tried. The key should count as up once the last order is older than the keyer believes, until the keyer has answered a later one.
