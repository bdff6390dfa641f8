# Opening what the first release saved

Area: storage. Status: decided.

## The problem

Seat keys, aggregate signatures and closings change the encoding of every view, step and vote. Records
and logs hold those types as they are, and hashes and signatures cover the encoding. So a log written by
`09203b5` can be verified only by code that knows the old layout and the old quorum rule.

## Logs

`crates/v1`, [now `crates/legacy`](second-upgrade.md), is a frozen reader: the layouts, how a step makes a view, and the signature checks. It shares
only ids, signatures and the organisation's pass with the live code. It does not judge again whether a
step was allowed, which the voters did, and is about 400 lines.

Converting old links was never an option, since nobody can sign them again. Old files stay as they are,
and new lines go to a new file. An export may hold both, with a header wherever the version changes.

The test is the release's own verdict. `tests/saved/1/Cat` has an expulsion, a leave, a drop, a join that
the people were asked about, and cancelled tickets. `Cat.audit` is what `09203b5` printed for it, and
today's output must equal that byte for byte, safety codes included.

## Saved calls

These were reasoned about, and only the last was built.

| Option | Against |
| --- | --- |
| Translate the newest view, keep the id, and let the members close the call | Two members one view apart would hold views that no certificate links. It also needs everybody back, and a team seldom upgrades all at once |
| Rewrite the record as a successor's before the peer starts | The peer would then restart as a lone member and move a second time, and a full disk would keep it from starting |
| **Each member founds a successor in memory, as `regroup` does** | For a moment there are as many calls as members |

The successors are relatives, so the ordinary merge joins them, and the one that saw the latest view wins.
They are built by `Membership::succeed`, which is also how a regroup is built, so the migration knows
nothing of the live encodings. It survived the closing's rewrite of that constructor on the same day.

A successor takes the name, the members as dropped, the bars and the addresses. It also bars whomever an
unfinished vote would have expelled, since that vote may have won. It takes no tickets: their holders have
the old version anyway.

The old record is removed only after the successor's is durable, or when the person hangs up. A start that
finds both sees that it already has a relative. The test cuts the power at each of 40 disk steps, in four
ways each, and every call must come back exactly once.

## Twenty at once

The fixtures have three members, and passed. Then we killed 20 processes of the release that were in one
call, and started the new program on their homes. Calls of two to eight formed on the way, and the people in
them moved on again. Whoever was busy trying another call at that moment lost its quorum, and was only
offered the merged call.

| Rule | Runs in which all 20 were one call within 15 s |
| --- | --- |
| The merge as it was | 0 of 4 |
| Also follow the movers, wherever they answer from later | 3 of 7 |
| Also go on merging for 15 s after the quorum went, and give up at once on a call that froze | 6 of 6, in 0.9 to 2.9 s |

The second row missed members who had a seat only on trial: they count toward the quorum, and leave without
a word. These were real processes on loopback, on a busy machine.

## What it costs

The upgrade is a regroup that the person asked for only by installing it. A member whose
record lags behind an expulsion can share a call with the expelled device until it meets a member who knows.
