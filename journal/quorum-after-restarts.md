# Who is a quorum, when voters may have forgotten

Area: membership. Status: decided.

## The problem

Paxos is safe because two majorities share a voter, and that voter remembers what it said. A field
tablet does not always remember. It is wiped, or restored from last night's image, and a process
that starts cannot tell an old record from a current one. The model finds the result in seven steps,
in a call of three with one lost disk:

1. A and B vote for view X in ballot 0. X has a certificate.
2. A restarts with no record.
3. A and C promise ballot 1. Neither reports a vote, so it proposes Y.
4. A and B vote for Y. Y has a certificate too, and the call has two keys and two lists.

## Options

| Rule | Forks | Cost |
| --- | --- | --- |
| Plain majority | with one bad disk in three | none |
| A restarted peer has no vote until it is seated again | never | a call of two is frozen by one restart, and every call by a blackout |
| A majority, of which half the view has not restarted | never | a blackout still freezes the call |
| That, or every member (chosen) | only if most disks are bad and one of those is old | waits if most restart while somebody stays away |

The second row was not modelled: it is plain Paxos among voters who never forget.

## The rule

An answer is **sure** if it comes from the incarnation that the view seats. It is **blank** if the
device has lost its record and has not been seated since; that mark is saved. Otherwise it is
**restarted**. In both phases, a quorum of a view of n is

1. a majority, of which at least n/2 are sure; or
2. all n, with fewer than a majority blank.

A ballot, when it is created, names the restarted incarnations that its proposer has heard from, and
a restarted peer answers only ballots that name it. Ballot 0 names none. The counting is `is_quorum`
in `crates/membership/src/quorum.rs`.

## Why it holds

Paxos needs one thing of quorums: the voters of a ballot and the promisers of a higher one share a
member whose second answer was given in knowledge of its first. Of the two ballots, call the one
that was *created* first E and the other L. Either may have the higher number. Ballot 0 counts as
created with its view.

**If L's quorum is of the first kind.** It has at least n/2 sure members and E's quorum has more
than n/2 members, so some device D is in both and is sure in L. D's seated incarnation was running
when it answered L, and so, being older than the view, was running when E was created. No later
incarnation of D existed then, so E names none, so D's answer to E came from the seated incarnation
too. One process gave both answers, and no disk comes into it. Nothing was asked of E's quorum
except that it be a majority, which both kinds are.

**If L's quorum is everybody.** Then it contains E's whole majority. For a fork, each of those must
have forgotten its first answer before giving its second. The second came from an incarnation born
after the first answer, which only L can name. So a majority lost its memory between E and L: most
disks are bad. If all of them came back empty, a majority is blank in L, and that is no quorum. What
is left is the stated limit: most disks bad, and at least one of them old, passing for intact.

An expelled member's voice counts toward no majority. That only takes quorums away.

**Across views.** A view can seat only an incarnation that already runs, so no earlier incarnation
of that device can have voted on the view's successor. The new seat is sure with nothing to forget.

## The model check

This is the model of `09203b5`. [Its successor](seat-keys.md#the-model-check) drives the real code.

`crates/model` searches every order of promises, votes, catching up and restarts, and asks the
shipped `is_quorum`. Each device is given the worst disk that it may come back with: intact, empty,
or any record that it ever saved. Ballots are bounded and restarts are not: an incarnation is never
numbered, only marked as named or seated, and a restart clears the marks. The search is 50 lines of
breadth-first; it keeps 64-bit fingerprints, so a collision could in principle hide a state (about
1 chance in 20,000 that the largest run has any).

It is generous to the adversary. Every ballot names, and every view seats, all who are running.
Every new proposal differs from all others. Proposers are anonymous, and ballot 0 is simply used
once, which covers a leader's heir too. A proposer counts every promise made, since a lost promise
only ties its maker's hands. This leans on `is_quorum` being monotone, which a test checks up to six
members. It leaves out signatures, lying members, liveness, and the lone member, who regroups. It
checks the rule, and not the code that applies it: that is the simulator's work.

### Where the shipped rule holds

Every mix of disks was run at each bound, except in the last row. In every finished run, it forked
if and only if more than half of the disks were bad and one was old. The count is for the largest
mix that is safe.

| Members | Ballots in each view | Safe mixes | States | Shortest fork in the others | First kind alone, every disk old |
| --- | --- | --- | --- | --- | --- |
| 2 | 4 | 4 of 6 | 84,765 | 8 steps | safe, 1,641,653 states |
| 2 | 2, then 2 | 4 of 6 | 19,061 | 8 | safe, 542,612 |
| 2 | 3, then 3 | 4 of 6 | 4,979,284 | 8 | unfinished |
| 3 | 3 | 5 of 10 | 29,083 | 10 | safe, 2,033,790 |
| 3 | 4 | 5 of 10 | 1,369,163 | 10 | unfinished |
| 3 | 2, then 2 | 5 of 10 | 244,552 | 10 | unfinished |
| 4 | 2 | 8 of 15 | 16,325 | 14 | safe, 145,822 |
| 4 | 3 | 8 of 15 | 2,987,225 | 14 | unfinished |
| 4 | 2, then 2 | the first 5 mixes, all safe; the rest unfinished | 20,503,461 | | |

The unfinished runs were stopped at 14 GB or 15 minutes. To repeat a row:
`cargo run --release -p muster-model --example table -- 3 2 2`.

The limit is tight, and it is small calls that feel it. Two members fork if one comes back old and
the other empty, after both had voted. The share is of each view's own members, so a call can cross
the line by changing its list, with no new fault. Only the second kind of quorum is to blame, and it
stays: after a blackout it is the one way back without a person's press, and the fork takes two
independent losses in the one view.

### What each safeguard is for

| Taken away | Smallest fork tried | Steps |
| --- | --- | --- |
| Standings: a plain majority | 3 members, one disk empty | 7 |
| Naming | 2 members, both disks empty | 10 |
| Naming | 4 members, two disks bad (8,894,464 states, so not in `cargo test`) | 14 |
| Saving the blank mark | 2 members, both empty, and one restarts again | 9 |
| Seating an incarnation, rather than a device | 3 members, one empty, in the second view | 13 |

The fork without naming is the subtle one. A votes in ballot 1 and B promises ballot 2, each while
sure. Each is wiped, and then gives the other ballot the answer that it was waiting for. Both
ballots have half the view sure, and no answer was given twice. Naming stops it because each ballot
would have to be younger than the other.

### Wrong guesses

- The first model made creating a ballot and proposing steps of their own, and let every device
  restart on an intact disk. Three members with three ballots and one old disk took 3,671,184
  states. Joining those steps to the first answer gave only 2,818,441. What paid was to skip
  restarts that merely take rights away, and to forget what no later step reads: 25,073.
- Such shortcuts are arguments, and arguments can be wrong, so `--no-shortcuts` turns them off.
  Two members over two views, three with three ballots and four with two ballots give the same
  verdict on every mix either way. The largest of those runs saw 45,439,722 states. `cargo test`
  makes the same comparison at smaller bounds.
- The proof was first drafted by cases, for odd and even n. Ordering the ballots by creation rather
  than by number made it one paragraph, and showed that the first kind is safe against any majority.
- The argument takes one life of a device to end before the next begins. [Twins do not](bugs/twins-break-ties.md).
