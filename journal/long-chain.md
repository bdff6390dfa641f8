# Proof instead of trust, for those far behind

Area: membership. Status: decided.

## The problem

A peer that could verify no chain on offer believed a member of its own view after 0.6 s. With nothing but
its device key, an expelled member gave a cut-off peer a false view that seated them both, under a number
that the real call had used (`an_expelled_member_cannot_give_a_cut_off_peer_a_false_view`). A newcomer
believed four members that its ticket named, and then anybody who had held the ticket.

Deleting the rule alone is not enough. An earlier trial of that failed 17 of 1,784 seeds on progress, since a
member that has jumped, or joined late, has no chain that reaches back.

## What was chosen

| Question | Options | Choice, and why |
| --- | --- | --- |
| Who keeps the chain? | Everybody is handed it; the three most senior; whoever has it | Everybody keeps what it sees, which costs no traffic, and one bit of the heartbeat says who has no gap. A hand-on happens only when fewer than three such members are in touch. Handing it to everybody would charge each join for the whole history, on a radio |
| In what form? | Steps; thinned jumps | Steps, in encoded pages that each start with a view. A jump that convinces one view need not convince the next, and we do not know which view a laggard has |
| How is it served? | Steps; one jump a fetch; many | As many jumps as fit 48 certificates. Checking them stalls the audio thread, which the simulator does not see |
| What is a jump? | The whole view; its differences | Runs of kept entries, and the new ones. For a returner to a call of 24 that is under a quarter of the view |
| What does a ticket hold? | Members' device keys; the issuer's seat key; its incarnation | The incarnation. It is never saved either, and the link proves it with no signature to check |
| Which view does it name? | The issuer's; the one before | The one before. The issuer's may die with its chooser, and a wiped device must still be able to help finish it. It costs one step |
| With no chain at all? | Join by itself, muted; wait for a person | Wait. To listen there is to install a view that may be false under the call's own number, and to stop hearing its own side |
| An old ticket, and a successor? | Follow any ticket holder; only the issuer; follow muted | The issuer, or else muted. No vote proves a regroup, and its issuer is often the one who died |

## Numbers

Simulated, seed 1, `09203b5` against the same program with this change alone:

| | before | after |
| --- | --- | --- |
| `busy_call`, on the air, p50 / p99 ms (385) | 179 / 246 | 180 / 247 |
| `busy_call`, bytes for each frame played | 1,791 | 1,805 |
| `thin_links`, on the air, p50 / max ms (34) | 591 / 1,238 | 601 / 1,173 |

In 1,334 seeds of the search with up to 12 peers, one failed, on progress (seed 1422 of that time; its cause
was not found). 101 seeds made a far fetch, and 1,140 handed a chain on.

A split of 7 and 2 with 10 ms links, in which the majority keeps leaving and joining as newcomers
(`traps/chains.rs`). These were taken with Ed25519 votes and before answers were cut to 48 certificates,
except the row of 814:

| Views missed | Who stays | Merged in |
| --- | --- | --- |
| 315 | nobody; a keeper leaves three times a second | 175 ms |
| 800 | the same | never: the chain was lost |
| 814 | one member | 425 ms |
| 3,614 | one member | 865 ms |
| 10,014 | one member | 1.8 s |

From 814 views on, the two returners missed some of each other's audio (240 ms at 814), because one was
back before the other. An hour at seven changes a second is 25,000 views. That run did not finish, and by
size it should outgrow the 8 MB. A unit test pushes 20 MB of steps through the archive and its file instead.

## What failed

- **Hand-ons multiplied pages.** Each left a short page, and the next keeper fetched those one round trip at a
  time. The chain was lost within 30 turnovers. A page that is handed on now spans several.
- **A peer with no chain became a ghost.** Its first knock got it a seat, and its links answered, so it was
  never dropped and never voted. It now closes those links for long enough, and asks for no seat.
- **A hand-on costs the chain's size for each keeper that leaves.** No tuning removes that, as the row of 800 shows.

## Not done

- A closing's deed could prove a successor to an old ticket. Today that newcomer lands muted unless its issuer answers.
- A hand-on rests as long as each page took. On a shared radio that is too greedy.
