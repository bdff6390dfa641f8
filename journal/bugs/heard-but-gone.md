# A seat that would never vote again was kept, because its device was heard

Area: membership. Status: fixed.

**Found by** the fault search (seeds 97017051 and 130016377), and by `bar_known_to_one` on new luck.

A leave or a join waits if the list after it would have no majority in touch. The silent are then dropped, but these two were not silent.

| Who held the seat | For how long | It is now dropped |
| --- | --- | --- |
| A thief with an old disk of a member who was out of reach. It looked like that member after a restart | For good | Once it has had a quorum for 4 s and eight round trips, and has no request waiting |
| A member who had moved to a relative, and talked on in the old call. Two who had hung up and asked again could neither leave nor follow | 15 s | Once it has held up a change for 2 s |

**Test.** `thief_keeps_a_seat` and `bar_known_to_one` in `found`.

**Cost.** A restarted member whose request cannot get through is dropped, and returns as the dropped do. Those who stay behind in a merge and hold up a change stop
hearing the movers after 2 s, not 15. Members on the release do not testify to either, so a call in which they are needed for the majority waits as before.
