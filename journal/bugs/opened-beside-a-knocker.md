# A second call opened beside a frozen one whose member was knocking

Area: merging. Status: fixed.

**Found by** the fault search, on seed 1000900002726. It broke `minority`.

**How it showed.** On a radio with a queue of 1.5 s, a seeker ended its sweep, heard that a colleague waited too, and opened a call. The answer of a frozen call's member came 0.2 s later, 2.2 s after the knock.

**Cause.** The sweep ends by the clock, and only answers held an opening back. Yet the seeker had answered three knocks of that very member, and each had named its call.

**Fix.** A knock that names a call is an open question, and nobody opens unasked while one is (`Lookout::awaits_an_answer`). Any answer from that address closes it, so the barred hold nothing up. It lapses as any sighting does.

| That scenario, cut to 15 steps, on seeds 1 to 60 | Queue of 1,500 ms | 1,000 | 500 | 200 |
| --- | --- | --- | --- | --- |
| Alarms before | 4 | 2 | 0 | 0 |
| After | 0 | 0 | 0 | 0 |

| Option | Why not |
| --- | --- |
| Sweep for longer while the air is short | One more timer, and a slower opening on every busy radio. Not tried |
| Open only once a knock of the last pass is answered | Each station has its own queue, and a repeated knock is not told from the first. Not tried |
| Take the knock for a frozen call, and tell the person | It names nobody. The expelled could then cost every opening a tap, and each colleague who has just opened would pass for frozen |

**A wrong guess.** I took it that whoever knocks also answers. A leaver knocks until its leave is recorded, answers nobody, and would have kept a channel shut for two hours.
`one_tap_opens_it_and_none_is_needed_once_they_have_hung_up` caught that. A leaver's knock on a channel now names no call.

**A second one.** At first each knock opened the question anew. Guests return every knock just behind their answer, so beside two of them no call ever opened. A tester (a model) found that with real processes.
One answer now holds for as long as that address goes on naming the same call (`those_whom_nobody_can_join_keep_no_call_from_opening`).

**Tests.** `no_call_opens_while_somebody_who_has_knocked_from_one_has_yet_to_answer` failed on 8 seeds of 8. `one_does_once_that_knocker_has_gone_or_a_person_asks` guards the other side.

**Cost.** A call that is heard and hears nothing delays the opening by 10 s. I had wanted no timer, and left that to a tap, but the people were then told that the call would open by itself.
So an answer that takes over 10 s is still too late. The slowest that was seen took 2.2 s.

**Not covered.** If nothing of the frozen call arrives, no design can know of it.
