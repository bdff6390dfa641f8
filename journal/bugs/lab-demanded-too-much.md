# Faults of the lab that looked like stuck calls

Area: testing. Status: fixed.

**Found by** tracing the search's failures, and `split_and_restart`.

| Showed in | Cause | Change |
| --- | --- | --- |
| `invalid_roll`, seed 50028417 | A newcomer lost its disk while its request was on its way. The checker counted it as sure, since the restart came before the vote | It is blank if its incarnations in this life are known, and the list names none of them |
| Seeds 97002479 and 97000431 | The lab's people tried only old tickets for a call of which there were none | They then try the others |
| `split_and_restart` | After a heal between two relatives the checker waited for all sixty to be heard, and the director had only one side talk. The other 27 first spoke in the roll call at the end, which gave 5.4 s | Both sides talk, as the report's page says. It takes 1.1 s against the same bound of 3 s |

**Why no design closes in the first.** A and B vote for a list with newcomer N, and B and N come back empty. N cannot tell whether it lost its disk before the vote or after.
If after, B and N were a majority of the new list, and may have expelled A or admitted others who go on. All three disks are the same in both histories. The checker already
excused the second, and still demands that a regroup brings everybody together.

**More help from the lab's people,** each for a case in which no peer could do anything:

| Showed in | Cause | Change |
| --- | --- | --- |
| `invited_back`, seed 130029387 | Somebody hung up for a relative's ticket, and that relative ended. Nobody of their old call was asked to invite them | Anybody is |
| `regrouper_and_all_move` | Both calls were live, and no address worked. Only the cut-off were given a ticket | So is a successor's member, if all in it and in the original have moved |
| Seed 140001539, on another build | Members who had restarted and asked again were not thought to hold a call, and never chose Regroup | They are |
| `lab_tickets_of_a_vanished_call`, seed 171007478 | The last six tickets were all for a successor that no disk held any more | They keep six for each call, and try those of one that somebody holds |
| `lab_all_moved_since_a_closing`, seed 171003023 | As in `regrouper_and_all_move`, but the original had been closed | The oldest call that goes on stands for it |
| `lab_regroups_too_soon`, seed 172001191 | The last person's one Regroup came 100 ms after a restart, and was refused | It comes after the 3 s in which a peer must tell them |

**A false break of `minority`,** at seed 172003392 (`lab_seconds_from_both_sides`). A split parted two of three, and the third had just restarted. It relayed between
them, and all three seconded a move. The checker demands no vote through a restarted relay, and so took the call to have no quorum. A move that
its peer says was seconded now counts if a quorum was in reach that way. `a_restarted_member_between_two_sides_may_gather_its_seconds_from_both`
shows that it still fails with no seconds, or with too few in reach.
