# Open: somebody who hears the leader only through a third waits to rejoin

**Found by** the fault search: seed 181008278.

**How it shows.** The path from the leader to one member is cut, and a third relays. That member hangs up and asks again a second later. It waits 17 s for a seat, and is told
that the call is cut off. In a call of three that has never regrouped, it waited 6 s.

**Cause.** The leader still heard it when it lost its seat, so it may be deaf, and gets a seat only once it shows that it hears the leader (`may_enter`). The leader asks it directly, and no relay is sought to
somebody with no seat. The wait ends when the leader stops being wary, not when the two are in touch. What ends that was not traced.

**Test.** `returner_deaf_to_the_leader` in `found`, marked. Six of its nine seeds fail.

**Not tried.** The leader could take the word of the member who passes the request on, or ask through it.
