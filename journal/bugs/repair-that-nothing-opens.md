# Open: a listener who lacks the key is slow to ask for it

Area: transport. Status: open.

**Found by** `late_view_locks_out`.

**How it showed.** A member lost one shard of a proposal, and so could open no multicast of the next view. It complained, and got a repair that it could not open either.
It asked for the key 290 ms later, and missed 600 ms.

**Cause.** In a large call the first packet under a missing key waits 60 ms for that key, and only the next packet makes its listener ask. A talker who multicasts sends no next.

**Tried in vain.** Asking at once when the packet is a repair. One or two seeds of eight still failed, other ones than before, so it was left out. In one of those
a second member proposed while the leader's view was late, and its own talk was missed for 620 ms.

**Test.** `late_view_locks_out` in `found`, marked.
