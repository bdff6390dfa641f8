# Three more ways to be heard unasked

Area: secrecy. Status: fixed.

**Found by** a tester (a model), with real processes. Its three scripts now pass.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Behind a sheet, `c` and "Joe" opened the microphone | `t` and `c` only closed the sheet, so `o` was a command | They open their boxes from any sheet | `a_text_that_is_begun_behind_a_sheet_is_sent_and_not_taken_as_keys`, seen to fail |
| A handset's cancel crossed the answer, and the microphone stayed open | It was refused, as nothing rang | It mutes that call | `a_cancel_that_crosses_the_answer_closes_the_microphone`, seen to fail |
| A repeat waited unseen behind a message, and a later newcomer heard it | Only a wait for listeners timed out | Any wait does | `one_that_is_queued_behind_another_message_is_given_up`, not run before the fix |

**Cost.** A repeat behind a message of over 3 s must be asked for again. The microphone is still open from the answer until the cancel arrives.
