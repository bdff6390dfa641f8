# The search's stalls and gaps

Area: testing. Status: measured.

One seed in thirteen broke `time` or `progress` ([the last search](search-on-the-radio.md)). This is the work on
small calls, where most real calls are.

## Method

Sorting failures by their message says little: "missed 600 ms" has twenty causes. Two other things worked.

- **Shrinking.** Delete steps from a failing scenario for as long as it fails alike. That takes seconds, and leaves three
  to ten steps of forty. Most causes could then be read off. The traps in `stalls.rs` began so.
- **A print of each member's state,** and of every frame as it arrived, patched in and never committed.

A shrunk seed makes a poor test as it stands, since any change of timing passes it. Each trap that is a scenario was
rewritten by hand, and run on the program from before its fix. Half of our first rewrites passed there, and so tested nothing.

## Faults of the product

| What happened | Cause | Fix |
| --- | --- | --- |
| A newcomer waited for ever beside a healthy call | A thief had the disk of its ticket's issuer, and said "proceed" to every knock. A sponsored peer asks nobody else | A sponsor is not believed once it has shown no view for 4 s, or if our view has removed it |
| With multicast broken, talk was lost for seconds | A listener said that it had our multicast if anything that it could not open came from our address. A former member sent just that | The question names the key, and that excuse holds only for a listener who lacks it |
| A call of two or three froze | It seated a returner for which nobody had a chain. The seat could never vote, but its links answered, so it was not dropped | A small call seats nobody until its chain reaches them |
| Somebody who hung up and came back, in a frozen call, heard nobody | The others had voted to release it, and sent it nothing "win or lose" | That holds for a leaver only with a quorum |
| The same person lost the seat at the heal | It took its leave back while a proposer still held it | It waits until that has lapsed |
| A member who had missed a closing took the dead call for live | The signer who showed it the trail was met under its own name, and counted as a restarted voter | Both ends meet as strangers |
| A listener left the successor that was on offer | A side call with a lower id "replaced" it | Only a side call is replaced |
| A ticket to a call that was only listened to showed nothing | Its view and phase had been kept from the person, and were not told then | They are |
| Two who were dropped together across a one-way cut lost each other | They heard the majority to the last, and a side that large was taken for none | Those dropped in the same view stay companions |
| Several who moved together lost each other for a second | A second move within 500 ms was not announced. And the loss of the move passed for a poor network, where no relay is sought for 1.2 s | A witness that shows another address shows another move. After a move the network is not blamed |

For the last we played 200 scenarios in which two to six neighbours move, mostly twice. 28 broke `time` at first, 23 with the
second move announced, and 19 with both fixes. Nearly all of those 19 have 40 to 70 ms each way, or a radio with no multicast, which
the searches for relays fill. Two cures for that did nothing, and were removed: slower searches on idle links (24 against
23), and the large calls' budget of searches for small ones too (19 against 19).

## Faults of the lab

Each demanded what the design forbids. [The report's page](../crates/lab/README.md#where-a-promise-is-not-demanded) lists what is excused.

- A speaker who only listened in a relative owed frames there before its press, which `secrecy` would then have flagged.
  This was the commonest failure on channels.
- A closing was due though a list that was voted for [might have gone on](closing.md#a-newcomer-who-never-returns).
- The last member to hang up counted as sure when it was led back.
- A seat in a side call counted as a way back into the call.
- People were handed an address only if everybody had moved within 1.5 s of their being cut off, and a hub takes longer
  to miss. A leaver who stayed put counted as an address.

## Is the search still sharp?

Of 1,000 scenarios, 20% have 11 to 60 members, 64% several talkers, 24% a radio and 12% a cap (8% from the start, near the limit). In 49%
one step kills, pauses or moves several peers.

Since the checker now excuses more, we planted bugs near each excuse, one at a time, and searched from seed 0 with up to
seven peers. Each seed in the table passes without its bug, and fails `progress` with it.

| Bug | First seed to fail |
| --- | --- |
| A member never fetches a view | 1 |
| No closing while any vote is unfinished | 1 |
| Nobody is ever dropped | 4 |
| A press never takes up an offer | 4 |
| No relay is ever sought | 4 |
| No closing whose roll has a newcomer | 9 |

The older bugs of safety were not planted again.

## Result

Both programs played the same seeds, none of which had been looked at. The later one also has that day's other work on radios and caps.

| Seeds | Before | After |
| --- | --- | --- |
| 1,644 with up to 16 peers, from 5,100,000 | 77 | 50 |
| Of those failures, with no radio or cap | 14 | 7 |
| With a backhaul | 35 | 27 |
| 400 of every size, from 5,200,000 | 43 | 31 |

So 3% of small seeds still fail, and 8% of all. Of the 31, 21 have over 16 peers, and 27 a radio. None ran out of
processor time. One was unchecked: the lab had ended the run while a leave waited in a relative. It now goes on, and that seed fails `progress`.

## What is left

- **Two camps on a thin backhaul** are about half of the failures: gaps of 0.5 to 1.6 s, often while several join.
- **Mass returns on long-range radio** take over 10 s with nine to twelve peers.
- **A member for which nobody has a chain** still hears nothing until its person presses. To listen unverified it would
  have to hold one call twice, and take a seat there that it cannot vote with.
- **A device that a closing needs** may be in another frozen call of its family, or have gone on to open one, and then does not sign.
- **Movers who are known only to a third** who has just restarted, or has no seat, are not introduced to each other.
- **A signer's first request to a successor** can take the seat that the closing then gives it, for half a second.
