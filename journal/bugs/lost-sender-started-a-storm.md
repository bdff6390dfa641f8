# The death of an order's sender filled the Wi-Fi

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Three orders stood in a call of 60. When their sender died, unicast rose from 400 packets a second to 4,000 for up to two minutes, and joins took 6 to 8 s.

**Cause.** Each member offered its route to all the others in turn, and told only a few when it went. So each held up to 59 stale routes, tried one after another, and offered each on, up to 32 hops.

**Fix.** A route is offered only to the few who are kept told, and to whoever has none. All of those are told when it changes. Whoever loses a route takes no longer one for 1 s,
which doubles up to 4 s if that goes on. Numbered beacons from the sender would also do, but they never fall silent.

**Test.** `a_lost_sender_starts_no_storm_and_is_found_again`. Among 61, spreading three orders and a watch takes about 4,000 datagrams, the loss 2,100, and the next 20 s 750.
With 69 real processes, unicast went from 204 packets a second to 1,087 for 2 s, and the slowest of eight joins took 0.6 s. A first run, on three overloaded cores, went from 523 to 1,547, and a join took 26 s.

**Cost.** When the shortest way breaks, answers and summaries wait 1 s for a longer one.
