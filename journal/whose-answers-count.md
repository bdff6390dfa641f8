# Whose answers count is settled when the question is put

Area: membership. Status: decided.

**The problem.** A tester (a model) carried an expulsion with too few yeses in three ways, on real processes: [three of six after a regroup](bugs/three-of-six-after-a-regroup.md), [two of five after a cut of 3 s](bugs/two-of-five-after-a-drop.md), and [a vote that had been lost](bugs/lost-vote-carried-in-a-regroup.md).
Half of a merge could do it too. The cause was one: the number of yeses was worked out from the list at hand, and [each](a-vote-waits-for-the-absent.md) [earlier](bugs/a-move-made-fewer-yeses-do.md) mend had added one more correction to that.

**The rule.** A question has an `Electorate` (`book/src/electorate.rs`): all who have had a seat while it was open, its subject too, and all who were dropped in the 30 s before.
It travels with each answer and each mover, and is saved. Only a hang-up or a bar takes a name off it, and not even a hang-up takes off a no. It takes a majority of that, in any list.

| Gone with it | Why it is not needed |
| --- | --- |
| A timer for each absentee of each question | Nobody stops counting |
| Answers that waited after a move until the list was long enough, and had stood still for 5 s | They can count at once, since the bar has moved with them |
| Noting whether the subject had had a seat | It is on the list like anybody else |

**The way out.** Two dead tablets must not keep a call of five from expelling a thief. So a person who has said yes can expel again. If a new question would need fewer, that withdraws the old one, and everybody is asked afresh.
That is possible 30 s into the outage, as soon as the old rule carried the vote by itself. The difference is that people decide it, knowing who is away. Whoever said no to the old question counts in the new one, for five minutes.

| Option | Why not |
| --- | --- |
| Keep the 30 s, and only add the subject and the lately dropped | It passes the tester's scripts, which stop before 30 s. But an outage would still carry a vote with no act by anybody |
| Count every dropped member that a view remembers | A day's flat batteries would outnumber the call |
| Treat an absence that a device has not timed as new, as before | With a list that never shrinks, each newcomer would add all of those. A device counts only drops that it saw from its own seat, and its record says how many of the newest absentees those are |
| Put the list into the view, or sign it with the question | Members who ask at once would ask different questions, and each question would cost a rekey |

**A wrong guess.** At first a mover counted all of its old list as lately dropped, wherever it went. One person who walked from a dead call into a call of two then made a ban need three yeses, and `a_cut_off_member_who_holds_a_bar_follows_and_is_heard_once_the_people_have_answered` failed.
A mover now brings only those whom its old branch had really dropped, or whom the new one lists as dropped. At first it brought only the second kind, and a tester (a model) had four of nine expel just after a merge (`a_merge_does_not_forget_who_has_just_dropped_out_of_either_call`).

**What is left.**
- A question about another branch's ban is put by devices, again and again. So it awaits the dropped for 30 s, and the noes for as long as it is open. One about a revoked card awaits nobody.
- A regroup that most have not followed decides its own new questions. Those bind nobody else, as before.
- Somebody who gives up a seat that they took as a scout looks like a hang-up.

**Cost.** A vote that needs the absent takes a second question, where it took 30 s. With `--ask`, a newcomer whom the members in reach are too few to admit must join again.
A question in the 30 s after a drop needs up to one yes more for each two dropped. An answer carries 32 bytes for each who is away, as before, and a record gains one small entry.

Against 53cce0b4, on 300 fresh seeds of up to 12 peers from 5100000000, four failed with each build and none on safety. On the air at p99 went from 3,623 to 3,452 ms, which is within chance.

A ban that waits for a dropped member deals `lab_dropped_follow_a_closing` anew. On its seeds 1 to 200, one failed before and five after, on `time` or `progress`.
On 400 more it was seven and six. One of those is the pinned seed 6, where [the only bridge is found late](bugs/false-cap-at-the-only-bridge.md).

**A slip.** A second `expel` was at first answered with the end of the question that it had withdrawn. `a_second_expel_is_answered_with_the_new_question` covers that.

## The model

`crates/model/src/votes.rs` plays every history of drops, returns, hang-ups, regroups and single moves among three branches, with the product's `Electorate`, for every split of opinion.
It looks for a vote that carries with too few, and for one that is lost in one branch and carries in another. It leaves out messages, restarts and timers, which the lab's tests cover.

| Members | Acts | States | Breaches |
| --- | --- | --- | --- |
| 4 | 6 | 459,029 | None |
| 5 | 5 | 227,570 | None |

Each of four weakenings breaks it within five acts: forgetting the dropped, movers who bring no names, movers who omit the subject, and a no that ends with a hang-up.

## Tests that changed

Sixteen, and two stories on real processes, let a vote carry with half of the list or fewer. Four did so on purpose after 30 s, and now show that it does not, and that a second question does. One demanded three of six in a regroup.
The rest only set their scene that way, and now have the missing yeses, or wait out the 30 s.

## What a tester found in it

A tester (a model) broke it three ways on real processes: [returners who expelled without the lately dropped](bugs/returners-did-not-await-the-dropped.md), [noes that a recovery forgot](bugs/recovery-forgot-the-last-noes.md), and [a restart that awaited the long dead](bugs/restart-awaited-the-long-dead.md).
Three more ways led to [a second rule](untimed-drops-count.md).
