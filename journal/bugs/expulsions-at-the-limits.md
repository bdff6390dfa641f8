# Expulsions that silently never happened

Area: secrecy. Status: fixed.

**Found by** the review of endurance.

| How it showed | Cause | Fix |
| --- | --- | --- |
| At 1,024 bars a unanimous expulsion was never proposed, and was reported lost after five minutes | Only the proposer knew of the limit | `expel` is refused, and says to start a new call. A question that is open when the list fills is closed |
| Relatives with over 1,024 bars between them never merged | The mover asked for bars that could not be made | It counts first, and tells its person |
| Of 300 remembered bars, 44 were never put to the people, and meanwhile `expel` asked nobody | 256 questions fit, and a failure to open one was ignored | Old bars are asked newest first, while fewer than 64 questions are open. One counts as asked once it is open. `expel` is refused if there is no room |
| A newcomer's motion to expel somebody who had been spared reached nobody | It had the id of the closed question | A member sends a long-lost question back, and the asker takes the next id |

**Tests.** `traps`: `an_expulsion_past_the_limit_…`, `relatives_with_too_many_bars_…`, `every_bar_that_a_member_brings_…`,
`a_motion_that_finds_no_room_…`, `a_newcomer_can_ask_the_people_…`.

**Turned down.** Letting the oldest bar go within a call changes which steps are valid, and revives old mandates. Putting the newest seat's view into a
question's id needs no reply, but members who bring the same bar one after another would then split their answers.
