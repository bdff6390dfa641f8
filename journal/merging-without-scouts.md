# A merge with no scouts: not built, and what it needs

Area: merging. Status: not in the product.

[The book](the-book.md) has one more step: a member reads a relative's view with no seat there, `Branch::objection` says which side goes, and the merge is ordinary joins.

## Why it was left

Three alarms of safety were open, and the hope was that this step would make their kind impossible. Traced, it would have ended one of them.

| Alarm | Cause | With no scouts | What was done |
| --- | --- | --- | --- |
| [A scout with no quorum](bugs/scout-without-a-quorum.md) | Being in touch was taken for a quorum | Gone | A quorum must have been heard within 1.5 s |
| [A false successor](bugs/false-successor-with-a-known-id.md) | A hang-up forgot where a branch was left | The same | That is saved |
| [A call opened beside a guest](stuck-with-guests.md#alarms-of-safety) | Nobody had the guest's address | The same | The checker was changed |

Nor would it prevent [two votes to go into each other](bugs/three-calls-merge-at-once.md): the objections change as people answer, and the model takes a merge for one act.
Of 36 [stuck runs with guests](stuck-with-guests.md), none was traced to a scout. It would end the scout that needs a ticket, which is 3 of 600 merges of three calls.

## What it needs

1. **A way to read a relative's view without a seat.** Today only the admitted are served one, and the threat model promises that. A reader must be admitted at the door and not seated, and an ancestor must still prove its chain.
2. **Questions about the other's bars, put in one's own call.** `unite_bars` asks in the winner, through the scout's seat. Each side must instead know that the other has answered, which no view records.
3. **A heading that names no guide's seat.** Its anchor is a view that the guide believes, which reading gives. But only a member of the winner can make vouchers, so the first mover must enter before the rest.
4. **The checker.** `may_scout`, and the consent to a silent seat, would go. Tests that wait for `Trace::Scouts`, or count a scout's seat, must be rewritten and judged.
5. **One deal of the dice** for every run with a merge.

It would delete `Role::Tried` for merges, `steps_out`, `awaits_bars`, `follow_the_people` and `overruling.rs`.
