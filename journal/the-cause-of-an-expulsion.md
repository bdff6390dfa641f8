# The cause of an expulsion

Area: secrecy. Status: decided.

## The problem

A device says yes by itself to expelling somebody who is revoked, or is barred in a related call. The log must not call that a person's word.
0.2.0 did not mark such a question. 0.3.0 had to talk to 0.2.0, so it marked one by an id below 2³², and guessed at the rest:
from an earlier expulsion, from a notice within ten seconds, and from the subject not being listed.
A test with real processes showed the first guess wrong. Somebody is expelled, let back, and voted out again, and the people's yeses went to `upheld_by`.

## Options

Only the last was built.

| Option | Against |
| --- | --- |
| Keep the mark in the id, and drop the guesses | It cannot tell a bar from a notice, so "because the card was revoked" stays a guess |
| Each answer signs whether a person gave it | It is exact for each yes. But a device may then answer a person's question, which changes how votes are lost and recalled |
| **The question has a cause, which every answer signs** | A person who is asked a device's question is listed in `upheld_by` too |

It costs a byte in each question. A device with a bar and one with a notice can now ask two questions at the same moment.
So a member who has answered any open question about a subject gives that answer to a device's question too, and all pick the same one of several.

With the [bulletin's runs](room-for-seats.md) and the parting's new bytes, 27 of the 1,493 seeds of up to 12 peers from 402,000,000 to 402,001,999 fail, against 30 in 0.3.0.
Both raise one alarm of secrecy, on seed 402000883: a barred member who still has a seat hears a speaker. Seeds with a regroup are 264, against 268.

## Old files

Nothing in them can be signed again. A third list for yeses of unknown cause would be exact, but it would empty `approved_by` for every
plain vote of the past. So an old row has no `cause`, and its yeses are in `approved_by` unless 0.3.0 marked the question. The sentence and the table say that the cause is unknown.
The price is that a revocation under 0.2.0, which the guess mostly got right, is now shown as unknown.
