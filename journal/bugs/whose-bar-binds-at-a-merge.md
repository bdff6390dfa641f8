# A merge could not tell a majority's bar from that of a few

Area: merging. Status: fixed.

**Found by** testers (models), with real processes. It follows [an earlier fix](a-few-decided-for-all-at-a-merge.md), whose conditions had been patched against each other.

| How it showed | Test, in `crates/lab/tests/secrecy/answers/merges.rs` |
| --- | --- |
| One person regrouped alone and expelled a member. The others moved into that call, if they were two, or the member was off, or the regroup had since invited more than they were | `one_person_expels_nobody_from_a_call_of_three`, and the two after it |
| Two regrouped and expelled. Devices that had only been shown the bar then said yes for their people | `no_device_that_was_shown_a_bar_answers_for_a_person_who_is_asked` |
| Three of five expelled, and two of them hung up. The third left the bar behind at a merge | `a_majority_s_bar_is_not_left_behind_by_its_last_voter` |

All five failed before the fix. The fourth's invitations were rearranged afterwards.

**Cause.** A view said whom it bars, and not who had decided that. So a merge guessed from who had seats by then, which every hang-up and invitation changes.
And a tally could not tell a scout, whose person is not asked, from a member who has only been shown a bar.

**Fix.** A regroup is a *rump* until most of the list that it left have followed. Its views record how long the list was that voted each bar of that time, and successors inherit that.
A bar is that of a few if a rump voted it which was no larger than the other call. One function says so, for both directions: nobody moves into such a bar, and only such a bar is left behind.
A scout now says that it is one. Only a scout's device follows the people, only while its merge waits for them, and only once they would have decided without the scouts' seats.

| Other rule | Why not |
| --- | --- |
| Count the two sides from each other's lists of the dropped | A scout is seated in both, so a newcomer looks like an old member. And a long call lists more dropped than seated |
| Members tell each entrant who voted | A scout would have to wait for that, and it is lost with the last voter |
| Anybody may leave a few's bar behind | Tried. Two older tests hold that its voters do not go to somebody whom they have expelled. So it takes a member who had no part in it, or a voter who is alone and does not meet the barred |

**Cost.** Three more bytes in a rump's view, and 33 for each of its bars. Other views keep their bytes, so saved calls and logs need no conversion, but 0.6.0 cannot verify the log of a new regroup.
A bar from a regroup of 0.6.0 is never left behind. People whose devices once followed a few yeses must now answer: an older test had three of eight expel, and now needs five.

**What it does not cover.** A person who follows a regroup by their own act takes its bars.
A follower counts toward the majority even if it had been dropped before the parting.

More were [found and mended later](more-ways-for-a-few-to-decide.md).
