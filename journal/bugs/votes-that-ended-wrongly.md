# Votes that ended otherwise than their people had decided

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes. The tests are in `crates/lab/tests/secrecy/answers.rs`, and each failed without its fix.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With one yes and one no of five, the one who said yes was away for 4 s, and the question was lost | The shorter list could have no majority | It waits for a dropped member who has said yes | `one_no_ends_no_vote_…` |
| Two said yes and went out of reach. Two said no, saw the vote lost, and hung up. The first two came back and expelled the subject | Only the subject still knew, and its word did not count | It shows each returner the signed noes | `the_yeses_of_a_vote_that_was_lost_…` |
| An asker restarted just after a lost vote, and asked again. Nobody was asked | The question had the same id, and the last vote's noes were still being repeated | Such a no says how long ago the vote ended | `an_asker_who_has_restarted_…` |

**A first try** also waited for the dropped who had not answered. Four older tests hold that those who are there decide without them, so that was taken back.

**Cost.** One more kind of message. A question that only a dropped member could carry stays open until it lapses.

**Against the build before these fixes,** and those of bars and tickets, on 600 seeds of up to 12 peers from 4747000020000: ten failed on each, with no alarm of safety. The newer build had other fixes too.

## Still open

Each has a marked test. In all three, those who are left cannot tell an open vote from one that has ended.

| How it shows | Test | What a fix would take |
| --- | --- | --- |
| All who saw a vote lost restart, the subject too. The returners put it again, and it carries once the others hang up | `nor_if_all_who_saw_it_lost_have_restarted` | Saved outcomes. They have no age without a clock, so ids would have to be unique first |
| A blackout ends a question that one member had not saved | `a_vote_outlasts_a_blackout_before_…` | The same: today that member's silence is the only sign of [a vote that it saw lost](expulsions-forgotten.md) |
| A [forgotten yes](two-answers-from-one-person.md) decides before its giver's no arrives | `a_confirmed_no_goes_before_a_forgotten_yes` | A yes that counts only for the seat that gave it. Then no answer would outlast an empty disk |

None of these fixes was tried.
