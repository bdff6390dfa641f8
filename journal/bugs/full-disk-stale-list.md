# A member whose disk filled up went on showing its last saved list

Area: membership. Status: fixed.

**Found by** the third tester of the core.

**How it showed.** `status` lacked newcomers, `expel` could not name them, and `invite --cancel` failed with 13 though it was
done.

**Cause.** The status preferred a saved view to the newest, so only a member who had restarted or moved got that.

**Fix.** A member whose disk has failed has the newest.

**Test.** `a_member_whose_disk_has_filled_up_shows_the_view_that_did_its_cancel`.

**Cost.** None.

**What that broke,** as the tester who tried to break it found. `join` of a call that the device was in waited for a `view`, which a full disk never
gives. It prints the status instead. `join_of_a_call_that_the_device_is_in_answers_on_a_full_disk` shows that.
