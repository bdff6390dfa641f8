# A peer closed a past list, and was heard by people whom it did not show

Area: secrecy. Status: fixed.

**Found by** the check from outside.

**How it showed.** Two real processes came back with disks from when they were the whole channel. One showed a cut-off call
of two, while the six in the live call heard it for 15 s. After that it needed a press to get back.

**Cause.** Both asked the live call for seats, and closed their old list at the same time. One finished the closing and retired
the old call. The other had signed, but caught up before it heard the end, and so never came to the successor. A retired call
keeps the microphone for those who have yet to move, and goes on following keys. So it followed the live call into a view of eight.

**Fix.** Three parts, since no waiting can close the race: the live call may come into reach just after the last signature.

- Nobody signs a roll while a contact claims a later view. Anybody can claim one, so that lasts 2 s for each view.
- A call that the person has left gains no listener. Once its view seats a new device, frames are sealed only under the key
  from before, for as long as that lingers.
- If the closed call is proven to have gone on, and the successor has no quorum, the peer goes back to it. That is the return
  which it had asked for as a restarted member. A successor that has a quorum merges by its own vote, as before.

**Tests.** `traps`, `restarts::old_disks`. The second sweeps the moment at which each of the two finds the channel.

**Cost.** A false claim of a later view delays a closing by up to 2 s. If the old call admits somebody in the middle of a merge,
those who are still there hear the movers for 3 s more, not 15.
