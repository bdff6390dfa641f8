# Somebody whom everybody had voted out heard on, beside a full disk

**Found by** the tester who tried to break the fixes of secrecy.

**How it showed.** In a call of three with one full disk, both others said yes. The subject played 50 frames a second until the
disk was freed. Under the last release it played none.

**Cause.** Since [a full disk counts toward no quorum](full-disk-wedges-a-call.md), the expulsion is not even proposed. It had
been the members' votes on that proposal that shut the subject out.

**Fix.** The people's majority is enough to shut somebody out.

**Test.** `whoever_the_people_have_voted_out_hears_nothing_while_a_full_disk_holds_that_up`.

**Cost.** In a healthy call the subject loses its unicast one round trip sooner. The expulsion itself still waits for the disk,
and meanwhile the subject can open multicast.
