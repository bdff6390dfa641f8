# Frames played seconds late, and an urgent press that raised no alarm

Area: voice. Status: fixed.

**Found by** the review of secrecy and the guards.

**How they showed.** A listener whose requests for a drawn key were lost for 20 s then played frames 20 s old, after a further gap
of 1,060 ms. A listener whose key came 60 ms into an urgent press heard all of it, and got no `Urgent` event.

**Causes.**

- Packets that wait for a key were aged only when some key or lane expired, which in a settled call is never. The wait between
  requests is a quarter of the oldest packet's age, so it grew too.
- A speaker had the same fault twice over. Frames that waited for its own key were sent whenever that came. And its last
  24 frames stayed in memory, in the clear, until the next talk, and the last was sent to whoever reported a stall.
- A bundle that did not open still updated the talk's state. The alarm was raised on a change of that state, so it had passed.

**Fixes.** Every frame that waits, at either end, goes after 2 s. Requests are at most 300 ms apart. An urgent press is known by
its first frame, and is announced when a bundle of it first opens. So it is also announced only once, whatever outages follow.

**Tests.** `media`, `key_switch::`: `a_listener_whose_requests_were_lost_…`, `frames_that_waited_long_…`,
`a_speaker_keeps_no_frames_…` and `an_urgent_press_is_announced_…`.

**Cost.** Up to 24 more wakes, 2 s after a talk ends.
