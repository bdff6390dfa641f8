# A recorder follows a move, and a closing undoes a leave

Area: organisation. Status: fixed.

**Found by** a tester (a model). The last row was found by reading, beside them.

| How it showed | Cause | Now |
| --- | --- | --- |
| `up --record` followed a move | Being up went before having no person | It joins a channel that is not on its card only after its operator has. A first mend saved that as a leave, which a tester showed to outlast a new card |
| A period's end put somebody into a call that they had left | Gaining a channel counted as `join` | Only an assignment does |
| A peer started with `join` ended when it was moved to another channel of its own card | It followed only to channels that it gained | It follows its assignments, in whichever order they come. If its last call lapses, it goes to its card's channels |

**Tests.** One for each, in `tests/commands/organisation/periods.rs`. **Cost.** None.
