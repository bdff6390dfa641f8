# A name was looked up once, before anything else

Area: networks. Status: fixed.

A name in `--via` was resolved while the arguments were read. With the name server down, `up` exited, though its team was on the LAN.
A slow server delayed the start, and a new address was never seen.

Each name now has a thread that asks again and again. One thread for all would let a name that hangs hold up one that the hosts file knows.
A resolver library with timeouts would pass by the system's own sources of names. The system's resolver does not tell how long an answer lasts, so the pauses are fixed.

The last address outlasts a failed look-up, which says nothing of the device. It also stays for as long as it is among the answers, because
some servers shuffle those. `muster via` still refuses a name that it cannot look up: somebody is there to mend a typing mistake.
