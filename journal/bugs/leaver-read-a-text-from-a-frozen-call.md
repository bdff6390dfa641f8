# A leaver read a text from a frozen call

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** In a split with no majority somebody hung up. A member on another side wrote 5 s later. The leaver joined again after the heal, and read it.

**Cause.** Once a majority had answered, all whom its view seated were owed the text in any stay. But a frozen view records no hang-up. By reading, a leaver that took its hang-up back, or regrouped from the branch that it had hung up, also got it.

**Fix.** Only a reader who was present at the writing keeps its claim through a hang-up. [The rules of a stay](../rules-of-a-stay.md) cover the rest.

**Test.** `a_frozen_views_majority_proves_nothing_of_a_hang_up_that_it_could_not_record`, `nor_of_one_that_a_regroup_has_recorded` and `whoever_takes_a_hang_up_back_gets_only_the_texts_from_after_that`.

**Cost.** Somebody who was out of touch at the writing, and hangs up before it arrives, is only offered it.
