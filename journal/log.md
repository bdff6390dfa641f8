# What the log stores

Area: log. Status: decided.

## The problem

A communications lead needs to know afterwards who was on a channel, and an inquiry needs to be able
to check that without trusting the lead. The call's own record cannot serve: it keeps 512 views at most,
it is rewritten as it goes, and it is deleted at the hang-up.

## Options

| Option | For | Against |
| --- | --- | --- |
| Lines of prose, and the chain in a second file | The prose is readable with any tool | The two can disagree. Somebody edits "Eve was expelled", and `--verify` still passes |
| Keep each ended call's record, and read that | Nothing new is written | It has no times, holds addresses and votes in flight, and loses a long call's beginning |
| **The chain is the log**: store each certified step, and work out who came and went when reading | What is shown is what is verified. One reader serves both | Reading replays every step, and 3 KB a view at 60 members, most of it signatures |

Only the third was built. Its cost was measured on a real call of 60 on loopback, with three devices
joining and leaving as fast as they could for 70 s: 3,475 views, 10.8 MB, 0.2 s to print and 3.1 s to
verify. So the 16 MB bound holds about 5,000 changes of a full call. In the stress scenario, at seven
changes a second, that is only 12 minutes. At one change a minute it is three days.

Each file starts with the current view of every open call, so deleting the oldest leaves the rest
verifiable. The reader joins files where the hashes agree.

## A wrong guess

I first logged a view when it was saved, as the `view` event is. The test compared two members' logs,
and the leaver's was one view short: a leaver ends its call as soon as a majority has the view, without
waiting for its own disk. An expelled device ends at once, too. So the one view that a person would
most want to audit, the one that put them out, was the one missing. A view is now logged when it is
known to be committed. The log may then be ahead of the record after a crash, and the reader skips a
view that it has seen and calls two different views of one number a fork.

## What it cannot show

A call's id is random, and not bound to its founder's key. So a chain proves only that its own first
view's members, and their successors, signed it. The verdict therefore prints where each stretch
starts and the last view's safety code, and does not say more than "every certificate holds".

## A jump that hid a change

The check from outside found, now and then, a member that had reported two views in a row and had no row for the change between them. Each had been cut off, and had caught up by a jump.
A list's difference is shorter than a step with its certificate, so even a jump to the very next view pays. That view still seated the member, who reported it, and logged it as `present`.

| Option | Verdict |
| --- | --- |
| Work the rows out from the two lists | They would have no voters, and could not tell a leave from an expulsion's cause. What is shown would no longer be what is verified |
| Send every step up to a returner's own drop | Every return would pay for a certificate or more, for the rows of a time when it was out of touch. Not built |
| **No jump lands on a view that seats its asker** | Chosen. Whoever keeps a seat gets every step, and a returner who jumps past its drop pays nothing |

The two stories that had each lost a row on seed 600000001 then held. A whole view is still sent where nobody has the steps, or where the person has given a ticket for want of them.

## Card holders who were called guests

A card reaches the log up to a second after its holder's seat. The reader excused only a newcomer who left or was dropped within 3 s. Real logs of 0.3.0 and of the upgrade after it showed the rest:
a quick expulsion, everybody in a call that the log's own device left at once, and each name in a list. Of 48 logs of card holders alone, 32 had a `[guest]`.
The reader now reckons each stay from the lists themselves, and none of the 48 has one.

Those runs also tried the mend for a notice that 0.3.0 logged after its expulsion. Each member's log marked the tablet `[revoked]`, also where the notice came last.
