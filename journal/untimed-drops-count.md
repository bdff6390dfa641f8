# A drop that nobody has timed counts

Area: membership. Status: decided.

**The problem.** A question [is put to those who were dropped in the 30 s before](whose-answers-count.md), and each device knew only the drops that it had seen. The rest it was told, after it had answered.
So safety hung on a message. [Returners](bugs/returners-did-not-await-the-dropped.md) outran it, the subject's was not believed, and [a restart after a merge](bugs/votes-that-still-shrink.md) left nobody to send it.

**The rule.** Whoever may have been asked counts, until somebody knows better. A view names all who are missing: its own dropped, and those whom movers have brought. It does not say since when.
A device that finds a name there, and did not see it go, knows only that it went before now. So for 30 s from then that name is `untimed`, and counts in that device's tally.
Any member who has timed it settles that, by naming it or by leaving it out. A lost or late word now costs time, and never a vote.

- Ignorance does not spread. Untimed names travel, so that others can answer, but nobody adopts them.
- The subject's word is taken on them. It can only confirm a name that counted already, or take one off.
- A mover vouches for the roll that it comes from, unless the name has since had a seat here.
- A question that leaves its branch, or goes through a restart, keeps its untimed names for good.

| Option | Why not |
| --- | --- |
| Add each unseen absentee to the asked | It lost before: the list never shrinks, so each newcomer would add a day's flat batteries for everybody |
| One flag, "I have only just come", which any older member clears | After a merge each side is new to the other's drops, and the winners would think themselves sure |
| Carry nothing until every member in reach has shown its names | It would cover earlier noes too. But it costs a message from each member for each question, the subject could hold it up, and it fails once the witness is gone |
| Let a question rest for a second before it can carry | A guess from a timer |
| Put the ages into the view | They would be a leader's word on time, in a layout that is saved and signed |

None of those was built.

**A slip, found by reading.** New names were first found by comparing whole entries of two views. A lesson changes an entry in the middle, and every member would then have doubted all that follow it, with nobody left to vouch.

## The model

`crates/model/src/votes/witnesses.rs` gives each device its own `Electorate`, and plays every history of drops, returns, hang-ups, restarts, earlier noes and waits, with any word late or lost.
It demands that no member's count ever leaves out somebody who had lately dropped, and that a member who has heard one who was always there awaits nobody who has long gone.
Four members and eight acts give 91,483 states and no breach, and each of five weakenings breaks it. It has one branch: the lab's tests cover merges.

**What is left.**
- A view does not list earlier noes. Members who were all away during the lost vote, and are a majority of those present, can outrun the word of them.
- Nor does it list a recorder that another branch has dropped, or anybody in the one view between a mover's seat and its lesson.
- A question about another branch's ban awaits only the drops that each device saw.

**Cost.** A member who has come in the last 30 s may see too many yeses needed, for one round trip. If all have, a vote that needs the absent takes a second question.
An answer has two more bytes, and 32 for each untimed name until that is settled. A record keeps 32 bytes for each who has lately dropped, where it kept a number.
