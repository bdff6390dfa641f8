# Which limits of secrecy break a promise

Area: secrecy. Status: decided.

A developer (a model) held each limit of the [threat model](../docs/design/security.md) and the manual against the promises. The verdicts are from reading, unless a test is named.

## They did, and are mended

| Limit | Now |
| --- | --- |
| A speaker with no seat is heard by those who were dropped before it | [Mended](bugs/unseated-speaker-went-back.md) |
| A guest forgets a revocation at a restart | [Mended](bugs/revocation-told-once.md) |
| A call of two cannot remove a revoked device, which then invites others | [Its tickets admit nobody](bugs/revoked-device-invites-a-listener.md). To remove it would take a majority without it, which promise 1 forbids |

## No fix is possible

In each, a device gets the same inputs in two worlds, and the promises demand opposite things of it.

| Limit | The other world |
| --- | --- |
| A revoked device enters through members who have no notice, and can be rung by them | It has not been revoked |
| A disk image with its hardware's identity closes a call beside its original | The original has restarted, and must close the call unasked |
| Old disks out of reach of the live call close a past view | There has been a blackout in that view |
| A pipe's source holds sound back steadily, so that earlier speech reaches a newcomer | The same sound was spoken later |
| A former member invites somebody to a false call with a real id | A member invites them, and the ticket is all that they have |
| A mover who has missed the withdrawal of a vote to merge still goes | It was not withdrawn, and the others have gone |

## They break none

| Limit | Why |
| --- | --- |
| A leaver hears multicast until the speaker has the certificate | Those frames are under a view that seats it |
| A leaver returns on an open ticket, and a dropped device on its own signature | That is a join, by a majority's vote. `invite --cancel` and `expel` stop it |
| A merge brings in all whom the other call admitted, and movers follow their scout for 15 s | Two majorities have voted, bars are kept, and members are trusted |
| A minority that regroups admits people | To a new call, which its people asked for |
| A card whose channel was taken away still opens it | `enrol` lists it, and revoking it is the remedy |
| A call has 1,024 bars, and a device keeps 512 of a channel | Those are stated bounds, and `expel` is refused at the first |
| Nothing is encrypted on disk; keys stay in swap; gateways and `--cot` send in the clear; a ticket shows in a shell's history; traffic can be jammed or analysed; an organisation's key cannot be revoked | None of that is promised. Each would be a feature |
