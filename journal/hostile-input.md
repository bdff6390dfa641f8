# No input may abort a peer

Area: secrecy. Status: decided.

## The problem

The program aborts on a panic, and takes all its calls with it. The mangling tests drove `Membership` alone,
and review found two aborts that they could not: a `Merge` that named the receiver's own call, which failed
in `Peer`, and a first view with no tickets, which the tests left out because a newcomer has to believe it.

## Options

| Option | Verdict |
| --- | --- |
| Catch the panic, and end that call | It hides broken invariants, and lets one message end a call |
| Turn every `expect` into a silent return | The same, and most of them are true by construction |
| Check each thing once where it enters, and test the whole peer | Chosen |

Views are checked as they are decoded. Word of another call passes `Peer::may_lead`, which also closed a
second hole: a member of one call could name another call that the person was in, and so take it from them.

## The test

`peer/hostile.rs` sits between each call's links and its layers. Random bytes rarely decode, so it mangles
real input, replays it under other senders, and builds every message that holds only a ticket by putting each
tag in front of a real one. People act at random meanwhile, since the abort needed a regroup first.

It found the `Merge` on its second seed. After the fix, 288 further seeds (2.5 million hostile inputs, 17,800
views, 858 moves) found nothing.

## A wrong guess

That seemed to settle it. But mangling hardly ever makes a view that is both sound and strange. A test of 32
well-formed first views then aborted the newcomer at once: at the highest view number no step applies, and
the proposer took it for granted that its own did.

Not covered: answers and ring messages that are signed and false, beyond the hand-made forgeries.
