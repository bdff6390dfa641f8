# Texts still went to old lists

Area: messages. Status: fixed.

**Found by.** A tester (a model).

**How it showed.** 1. A companion who was back first gave one to a leaver. 2. An outage too short for a drop left it undated. 3. It missed a newcomer if that, or the senior member, had restarted. 4. A later text overtook it on the way to a newcomer.

**Cause.** [The first fix](text-for-an-old-list.md) had only a dropped author ask, asked the first seat, and held back no later text.

**Fix.** 1. Each copy bears its age, and a dropped holder asks too. 2. An author also asks if a newer view comes before any receipt, and first allows the reply 100 ms and two round trips, not a second. That alone failed: readers had taken the undated copy, and passed it to the leaver. So they are told who still lacks it. 3. The longest seated is asked, and a member counts if every view since has seated it. 4. Later texts wait for the reply.

**Test.** Four in crates/lab/tests/traps/notes/lost.rs, from `a_companion_who_is_back_first_gives_a_text_to_the_dropped_and_to_no_leaver` on.

**Cost.** A few bytes with each text. One that crosses a change of view costs a question and a reply, and may wait for those. A hang-up within the reply's allowance before the text is not seen.
