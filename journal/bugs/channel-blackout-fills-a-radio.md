# After a blackout, a channel filled its radio

Area: transport. Status: partly fixed.

**Found by** the review of failures on radios.

**How it showed.** Thirty or fifty on one Wi-Fi restarted within 2 s. The radio stayed full, rival calls were opened, and with
fifty it had not cleared after a minute.

**Cause.** Each restarted device swept every address at 800 knocks a second, and knocked at all who answered four times a second.
Each answer opened a link, so everybody met everybody. The saved call's own knocks need none of that, since they all go to the leader.

**Fix.** A device that is getting back into a saved call leaves that call's members out of its sweep, for 8 s if others have
restarted too or a queue has been seen. A sweep of few addresses is spread over half a second. The more have answered, the less
often each is asked again. Sweeps also wait [behind a queue](unseen-queues.md).

**Test.** `channel_collapse_wifi` in `found`.

**Cost.** If members of a frozen call have opened another, a restarted device may find that only when its members knock, or after 8 s.

**Tried in vain.** Leaving the members out only once a queue was seen came too late. Always leaving them out kept a lone
restarter off the air for a second longer, since its sweep is what tells a frozen call that somebody is left out.

**On HaLow** the closing was not done before people regrouped, and each rival call added its own control. [The budget](tries-without-a-budget.md)
leaves the closing room. People were also told that they were left out while it was under way, since on a full radio somebody always seems late. Now the
notice waits two round trips longer, and is withdrawn once all have been in touch or the device has signed.

**What is left.** On about half the seeds of `channel_collapse_halow`, the first talk after the closing has a gap of 0.5 to 1 s. Every new link is proven
then, and the ticket fetched. Fifty on Wi-Fi had [a fault of their own](roll-to-each-signer.md).
