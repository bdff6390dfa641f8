# One id, and one clock

Area: membership. Status: decided.

## One id

A call's id changed at each closing and regroup, so whatever belonged to the call had to follow `moved`. Every branch's id now ends in the same bytes, the call's *origin*.
So it is known from the ticket on, and takes no room there. Events keep `call`, and gain `origin`.

## One clock

**The problem.** Many places set and cleared the refusal that a person was shown, and an answer that nobody had proven could restart a wait. The session then held one of them back for another second, which the simulator never saw.
[Mending each cause](bugs/told-late.md) left people untold for 3.4 to 20 s.

**The rule.** A clock runs from when a person wants a voice until they have a certified seat and its key. At 2.5 s they are told. An answer can change the reason, and never the time. With no better reason it is `stalled`.
What is shown is one function of the state and that clock, in `left_out.rs`, and the session passes it on at once.

A call with a quorum that has kept a request for as long is stalled too. Its members are told and may regroup, and [the one who holds the request challenges the leader](bugs/leader-that-hears-in-bursts.md).

**The evidence.** The marked tests of late tellings pass, among them the newcomer whom a thief promises a seat, and those who restart beside a disk that has just begun to hang. The change was not compared by itself on the search.

**The price.** A newcomer on whom the people are still voting is told that it waits. On a full radio `stalled` is shown often, and comes and goes. The lab's people do not regroup on it, so the search does not show what would happen if they did.

**A slip.** `join CHANNEL --open` started a new sweep, which withdrew `no_call` and then gave it again, to the very command that was opening the call. A stand-in's refusal now stands until it has moved.
