# Guests talked on to their revoked host, beside somebody who held the notice

Area: secrecy. Status: fixed.

**Found by** the fault search, in 13 seeds, and then by a tester (a model) with real processes.

**How it showed.** A call's only card holder was revoked, and another call of the channel had the notice. The channel stayed split for good, and the guests went on talking to the lost device.

**Cause.** A notice went only to whoever asked for a seat. Its holder discarded the revoked device's answers and endorsements, and that device's call did not count as one of guests, so neither side asked.

**Fix.** The holder knocks with the notice: at the revoked device, and at any guest who shows an endorsement by it (`enrolment/warning.rs`). A channel's charter names its organisation, so a guest can check it.
An earlier trial told only the host, which a thief's program would ignore. A call whose only card holders are out now gives way as one of guests does.

**Test.** `guests_stop_talking_to_their_revoked_host_once_a_holder_of_the_notice_is_in_reach`, also with a host that hears nothing of the holder.

**Cost.** A card holder with any notice asks another call's guests for their endorsement, once in 2 s at most.

**Not covered.** Guests cannot check a deputy's revocation. That is shown to the device itself, which then hangs up.
