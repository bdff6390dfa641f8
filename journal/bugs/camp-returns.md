# A camp that returned was never all seated

Area: transport. Status: partly fixed.

**Found by** the review of large calls (`camp_returns`).

**How it showed.** Twelve on a slow radio came back to a call of 38. On half the seeds some were still not heard after 10 s.

**Cause.** Four faults fed each other. One neighbour sent ten downloads at once, 290 packets in half a second. A neighbour that had referred a fetch
was asked again, because it was nearest. The leader seated all in half a second, so each had more commits to fetch. And whoever waited about a second
for a commit gave up and asked for a new seat, which cost everybody another.

**Fix.** Downloads that compete share [a window](tries-without-a-budget.md), and a member whose window is full refers. One who has referred us no longer counts as
near. Where the air is short the leader is spared as a source, a crowd of returners is seated only as each has fetched, and a commit is awaited for 3 s.

**Test.** `camp_returns` in `found`. It is still marked: every seed breaks `time`, and one of eight still takes over 10 s.

**Cost.** Where the air is short, a returner that cannot fetch waits 5 s for its seat, and a key that is really lost takes 3 s longer to replace.

**Tried in vain.** The window alone, or with only the referrals: the hub, whose round trips the camp's queue had lengthened, then took 3 s over each download.

**What is left.** Some returners still take 2 to 3 s to reach a view's key, or miss up to a second. Each who finds the call tells all its side,
which is 130 messages, and each view sends the camp a commit of nine packets.
