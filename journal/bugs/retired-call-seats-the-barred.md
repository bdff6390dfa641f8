# Open: a call that its members have left seats somebody whom they bar

**Found by** the search, at seed 181022904: the one break of `secrecy` in 22,091 seeds at `2921384c`. At `9401114c` that seed takes another course, and holds.

**How it shows.** A vote to expel peer 4 is held up by full disks. Peer 1 regroups at 8.45 s, which bars it, and three follow. The disks are freed, and at 9.97 s
the old call, led by peer 1, gives peer 4 a new seat in view 27. Peers 1, 2 and 3 have moved, and talk under that view's key as well. The checker does not say that peer 4 played any of it.

**Cause.** From the timeline only: a call that was left still votes, and still carries its movers' sound to those who have not followed. Neither heeds the successor's bars
in the choice of a key.

**Fix.** None tried yet. A mover could stop talking in the old call once its view seats somebody whom it shuts out anew, or refuse to propose that seat.

**Test.** `retired_call_seats_the_barred` in `found`, marked.
