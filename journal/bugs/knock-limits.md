# One host starved all knocks

Area: transport. Status: fixed.

**Found by** the review of secrecy and the guards.

**Seen.** A recorded knock, replayed 10,000 times a second from many ports, let 4 of 100 other hosts' first knocks pass.

**Cause.** Sockets shared 128 buckets, which were charged before the host's was asked. Asking the host first is not
enough: in a crowd a knock costs its socket 30 tokens, so the knocks that one host is allowed empty all 128.

**Fix.** Each socket and host has a bucket of its own, which is forgotten once it is full, and a refused knock is charged
to none. In a crowd a host gets 500 knocks a second, and all together 1,000.

**Test.** `a_host_that_keeps_knocking_from_many_ports_starves_nobody_else`.

**Cost.** A crowd of many hosts can have 1,000 knocks a second answered, where the shared buckets allowed about 430.
