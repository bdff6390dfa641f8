# The office's commands misled

Area: organisation. Status: fixed.

**Found by** testers (models), with real processes. Each test below fails on 0.7.0, unless it says otherwise.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With 8,192 notices held, `notice` said "Nothing new" of a new one, and the revoked device heard on | One answer stood for "held" and "no room". Members and restored offices dropped such a notice too | The limit is gone for a device's own organisation, and with it three ways to fail | `a_notice_is_heeded_however_many_other_offices_have_made`. On 0.7.0 only the tester's script showed it |
| A clerk gave out a new card and revoked the old one, as `enrol` advised. That ended both | A card with fewer channels has the same key, and was listed among those that have another | Those people have their own list, with no id, and the order that works: revoke, enrol, give | `the_advice_on_a_channel_that_was_taken_away_ends_with_a_card_that_works` |
| The resigned and suspended got cards | A column Status was ignored | They get none, and are named. So is every status that means nothing to `enrol` | `whoever_has_resigned_gets_no_card_and_their_earlier_one_is_named` |
| An ICS 205 was refused | Its column is "Channel Name/Trunked Radio System Talkgroup" | That title counts, and outranks a "Name" above it. The boxes below the table are skipped | `a_plan_as_people_save_it_gives_the_same_channels` |
| A backup with its key pasted in once more was called damaged | Keys were counted against lists | Each backup that has its heading must be whole, and a key alone is no backup | `a_key_that_is_pasted_in_once_more_does_no_harm` |
| `org backup` converted a home, which the earlier release then refused | It gave the home's own device its notices | `backup` and `enrol` leave that to the first start. `revoke` and `restore` still convert, since their point is that the device heeds them | `an_office_s_paperwork_leaves_its_home_to_the_earlier_release` |

## What was weighed

- **To fail at the limit of notices.** `notice` would be truthful, and the device would still hear. Only the holder of the key can make these, so the limit guarded against nobody. It stays for other organisations', which anybody can make.
- **A new key when a channel is taken away.** The old advice would then be right. But a card would depend on the roster's history, and a key alone could no longer make the same cards.
  For the same reason an old card opens a channel that was taken off the new one, until it is revoked. The manual and `enrol` both say so.
- **To refuse a status that is not known.** Rosters use that column for anything, and in any language. So those rows get cards, and each such word is shown with its count. One that says both things is refused.

Of 111 other ways to save a plan and a roster with a status, none was misread.

## What a tester found in those fixes

- Any "no" in a status turned "active" round, so `Active (no driving)` got no card. Only one that stands next to it does now, and a status that neither begins with "active" nor says that somebody has gone is named.
- Titles were matched whole, so `Current Status` and `Date Resigned` were ignored. They are matched by word.
- A channel called `Charlie Talkgroup` passed for an ICS 205's title, and was dropped. `N/A` and `TBD` were declared as channels.

The tester's scripts failed before, and pass. The cases are in `src/org/roster/tests.rs`, where they were not run without the fix.
