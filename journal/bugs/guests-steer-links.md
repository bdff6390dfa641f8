# A former member's link steered the whole device

Area: secrecy. Status: fixed.

**Found by** the review of secrecy and the guards.

**Seen.** An expelled member keeps a guest's link by knocking, so that it can learn its fate. On it, it could:

| Lie | Effect | Test |
| --- | --- | --- |
| Three unasked noes to the multicast trial | Multicast was given up | `a_guest_that_was_never_asked_cannot_turn_multicast_off` |
| Taking marks slowly, as a witness | A false cap of 32 kbit/s, and a fifth of the speech lost | `a_removed_member_that_is_slow_to_take_timing_probes_mutes_nobody` |
| Late beats that claim our camp | A queue of 1.8 s. A lost leader was dropped after 4.8 s, not 1.7 | `an_expelled_members_late_beats_do_not_make_the_radio_seem_full` |
| A challenge that says we have moved | We left our camp and probed everybody | `a_guest_cannot_make_a_member_think_that_it_has_moved` |
| Skipping counters | The whole network seemed lossy | `a_guest_that_skips_counters_does_not_make_the_network_seem_poor` |
| Slow acks | Its round trip counted in the median. A call of two learnt that it was cut off after 3.2 s, not 1.2 | `an_expelled_members_slow_answers_lengthen_no_wait` |
| Bundles that open with no key | Its stream stayed alive, and talkers started from its cap of 8 kbit/s | `a_removed_members_word_of_its_uplink_caps_nobody_elses` |

The move and the counters were found by reading every use that a link makes of state that is not its own.

**Cause.** Each of these took any link's word.

**Fix.** Only a member's counts. One guard in `handle_frames` covers the frames that steer, and the trial takes one
answer for each question. A guest's word of a move still counts while no member is in touch.

**Cost.** A peer with only guests has no witness, so it learns its cap once somebody has a seat.

**Beside it.** An envoy that was given an `Abroad` too long to pass on subtracted below zero, which panics in a debug
build. Such a frame is now not sent: `a_multicast_from_abroad_that_is_too_long_to_pass_on_is_dropped`.
