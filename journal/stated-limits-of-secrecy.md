# Three stated limits of secrecy, looked at again

Area: secrecy. Status: open.

Each was thought through by a developer (a model), on paper. **None was built or shown with real processes.** The fourth, old disks, [was half mended](bugs/bar-lost-with-old-disks.md#an-older-calls-alone).

## A newcomer says itself who invited it

With altered code, a banned host's guest names another host, until the tickets are cancelled. Such a device has no seat yet, so it is an outsider, and the limit is within what is promised against.

A ticket is one secret for all issuers, with a mark of seven bytes that anybody who holds it can work out for any member. A fix exists. The issuer could add a tag of eight bytes under a key that only seated members hold, and the door would check it.
That is 13 characters more, where a signature would be 103. But the door must then hold the key of the view in which the ticket was opened, through restarts, regroups and merges, and no call secret is on disk.
So it could be checked only while some member has run since, and others would have to be asked about. A seated device could still forge it. An expulsion cancels the tickets in the same view, so the window is a relative that has yet to hear.

## A summary for a channel that its poster is not on

A watcher checks a summary's signature, and not its signer's card. The poster may be a guest, who has none. So a check needs the endorsement that guests hold, in a datagram that a summary already fills.
Card holders alone could show their pass, in up to 194 of about 800 bytes, but a forger would then post as a guest. Whoever posts needs a seat or a session, and is not heard once it is [out](out-is-out.md).
So it takes a member in good standing with altered code, which nothing here defends against. The same holds for forged answers to an order.

## Only the newest 512 bans start a channel's new call

By reading, that does not fail open as the manual suggests. A device's own list of bars is never trimmed. It keeps its sound from each of them, and moves to expel any that takes a seat (`uphold_bars`).
What an older ban loses is its place in the new call's first view. So a member who never held it is heard by that device until the vote is over, as on any call that has yet to hear of a bar.
To carry more would fill the 1,024 that a view holds, after which nobody can be expelled. The bounds on closed tickets and hang-ups were not looked at.
