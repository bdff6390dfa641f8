# Stated limits, and why each stays

Area: secrecy. Status: decided.

Each was read for whether it loses data that was confirmed as saved, or breaks a promise. These do neither, or no design can mend them. None was played anew.

| Limit | Why it stays |
| --- | --- |
| A revoked device enters through members who have no notice | They cannot know. Any member who has it shuts the device out at once, and passes it on |
| A leaver returns on an open ticket | That is a new join, by a vote and under a new key, and hears nothing from between. A cancel stops it |
| An old card still opens a channel that the new one lacks | Only a revocation can say so without a server or a clock, and the office can issue one |
| A former member invites to a false call | A ticket's holder has only its inviter's word to check by |
| A merge brings in the other call's people | A member invited each of them, bars go first, and all are on the list before they hear anything |
| A leaver hears multicast until the certificate | It is a member until then, the frames are under a view that seats it, and its own peer plays none |
| Cloned machines close a call on both sides of a split | With the hardware's identity cloned too, nothing tells the copy from the original. No view is forked: they are two calls |
| Old disks close a past view | Without a counter in hardware that is a blackout, to the last bit |
| A minority that regroups admits people | It takes a person's act, and makes another call. The frozen one admits nobody |
| An alert with no position is at 0°, 0° on a map | The format demands a point. That one bears its value for an unknown error, and the words "No position is known". To leave the alert off the map would be worse |
| A stall or a longer route passes for a cap or a full radio | It costs quality or a wait, and a sender cannot tell one delay from another until it has passed |
| A damaged record loses its call | The person is told, and a card or ticket leads back. The others have the views, and the log, texts and lasting bars are in other files |
| Somebody in two calls of one family keeps one at a restart | A person is now in one branch at a time. The other is only tried, or held for its vote |
| A closed call's proof can be lost | The returner is told, and believes nothing unproven. It costs a ticket or a Regroup |

One was mended: a join that ended with `cancelled` though nobody had cancelled. Its reason is now `needs_ticket`. Its status stays 11, since the remedy is the same and scripts go by it.

## Agreed by somebody who wrote none of the code

The tester (a model) read these, and agrees that no design mends them.

| Limit | Why |
| --- | --- |
| `log --verify` passes a log that its holder has shortened and sealed anew, or left unsealed | Those are the bytes of a device that stopped logging, or of an earlier release. It says who has sealed it, or that nobody has |
| A reader never gets a text whose sender is shut out before it arrives, unless a holder was then with the majority | After a restart, a text from before the bar and one from after it are the same bytes to holder and reader. A measured age could save some, and would be a guess at an order. The sender's count stays short |
