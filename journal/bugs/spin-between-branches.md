# A peer spins between two branches

Area: merging. Status: open.

**Found by** [the search](../eighth-release-search.md#the-last-search), on seed 1151002617, which never ends. That is one run in 15,000. 0.7.0 holds on that seed, which does not show that it lacks the fault.

**How it shows.** The peer never returns from `poll_action`. So it takes a whole core, and all its calls are dead until it is restarted. It was seen only in the simulator, but the loop is in the shipped state machine.

**Cause,** from a debugger. Two members on old disks recover a past view of a channel's call, which has gone on without them. Their new branch then loses its quorum as they merge back.
`wind_down` (`peer/call/retiring.rs`) sets out for the branch that outlived the recovery. `judge_refusal` finds at once that the peer is rebuffed there, and gives up. `wind_down` does not look at `rebuffs`, and sets out again.

**A mend is ready, and is not in the product.** [The patch](../spin-between-branches.patch) has `is_free` demand that the branch is not rebuffed, as `is_open` does in `call.rs`. With it the seed ends, and keeps every promise.
Nothing else has been run on it. It came after the release's source was closed, when a change of the protocol could no longer have its search.

It is one more condition. A bound on the loop in `next_action` would guard against the whole kind, and was not tried.
