# A vote that was lost carried in a regroup

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** Three of seven said yes and were cut off, and three said no. The yeses regrouped, and one of the noes followed them. The question opened again, and carried with three yeses and no noes.

**Cause.** A mover brought only its open votes. So the one who had seen it lost forgot that, and its own no.

**Fix.** A device keeps the last 256 votes that it has seen lost, by question and by the view in which each was put (`polls/losses.rs`). They move with it, and are in its record. If it finds one open, it ends it and tells the others.
With [its whole list](../whose-answers-count.md), such a vote could not carry anyway, unless somebody changed their mind.

A question that is put again in the same view has the same id, once the old one is five minutes past. It takes the next id instead, or it would be ended at once.

**Tests.** `a_vote_that_was_lost_stays_lost_in_a_regroup`, with and without a restart, and `a_lost_question_can_be_put_again_in_the_same_view`.

**Cost.** About 15 bytes of the record for each lost vote.
