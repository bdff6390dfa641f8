# A question that failed in a call of two declined a merge for ten minutes

Area: merging. Status: fixed.

**Found by** the fault search, on seed 1000002014280. That seed failed before this fix and holds now, on a build that has other changes too.

**Cause.** A call of two expels nobody, so a question about a bar fails there with no no. A scout that remembered that took it for the people's refusal, however many had come since.

**Fix.** Such a failure is forgotten once the list has three. A first attempt went by how many had ever been asked, and missed the usual case: the third member has just hung up.

**Test.** `a_question_that_failed_for_want_of_members_declines_no_later_merge` failed before.
