# A successor gave way to a liar, without end

Area: merging. Status: fixed.

**Found by** the fault search. It was the commonest break of `progress` on links with no radio or cap.

**How it showed.** A call of one refused every newcomer as `CutOff` for 13 s or more. Two successors in reach of each other never merged.
In each run a thief with a former member's disk answered for the original, or the original was frozen.

**Cause.** Anybody may answer for an ancestor, since the chain is checked afterwards. But a call of one admits nobody while it tries a merge, and the
attempts followed each other for ever. And the ancestor ranks first, so its leads kept replacing the lead to the true relative.

**Fix.** A call of one gives way only for its first 3 s at one relative. A lead to the relative that was tried last does not replace one to another.
An ancestor that has given no seat in 3 s gives up its turn.

**Tests.** `thief_shuts_a_call` and `thief_takes_every_turn` in `found`. Directed tests with the lab's thief passed without the fix, since it was found out in 2 s, and were dropped.

**Cost.** On a slow radio a call of one may admit somebody in the middle of a merge, who then moves too.

## Regroup led to the liar too

The thief's call was on offer, so Regroup followed it, and nothing came of that however often the person tapped. An attempt that a person has asked for now ends in a new call
if it proves to have no chain, if it lapses, or if an ancestor has given no seat in 3 s. A real ancestor is then merged with. The test is `regroup_towards_a_thief`.

## Three seconds were still too many

The search found it again at seeds 171002309 and 171005225. Followers of a regroup give up after the same 3 s, and started a rival just as the first opened.
Off a channel, a call of one now holds nobody off for an ancestor. On one it still does, since two calls there rank each other by size.
The test is `a_thief_who_answers_for_a_frozen_call_keeps_nobody_from_its_successor`. Whoever it admits meanwhile moves with it.
