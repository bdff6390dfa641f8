# Restarts and outages decided votes

Area: membership. Status: fixed.

**Found by** testers (models) with real processes, and a developer (a model) with marked tests. The tests are in `crates/lab/tests/secrecy/answers.rs`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Three of seven expelled somebody while two noes were out of range | Only the yeses of the dropped were reckoned with | So are their noes | `an_outage_of_the_noes_expels_nobody` |
| A lost vote was put again by yeses that had been away, and carried | All who saw it lost had restarted | A returner gives a question up if no seat is as old as its absence, or if it has missed a closing | `nor_if_all_who_saw_it_lost_have_restarted` |
| A confirmed no counted as the deciding yes | An earlier life's yes turned up | A yes counts for a new seat only once it is repeated | `a_confirmed_no_goes_before_a_forgotten_yes` |
| A blackout ended a question, unsaid | Every member had to recall it | A majority who had not said no will do, since noes cannot then have ended it. All who kept running must be among them: without that, a trap showed a lapsed vote coming back. Otherwise the person is told | `a_vote_outlasts_a_blackout_before_one_member_has_heard_of_it` |
| A lost vote showed beside the next, and a yes to it did nothing | Only those who had answered were told of a loss | The asker passes it on, and the undecided ask now and then | `a_lost_vote_is_not_shown_beside_the_next_to_a_voter_who_has_restarted` |

**What failed.** A vote is also lost, by one no, while an undecided member is away for 4 s. Waiting for such members mended that, but five traps rest on those who are there deciding, so it was taken back a second time. `nor_does_that_of_the_undecided_spare_anybody` is marked.

**Not taken.** Saving lost votes: a saved one has no age, and would end a later one with its id. Making ids unique: two who ask at once would split the answers.

**Cost.** A no whose giver has died stands until the question lapses.
