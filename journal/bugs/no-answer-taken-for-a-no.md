# A vote that nobody answered was reported as a refusal

Area: screens. Status: fixed.

**Found by** a tester (a model), on the page in Chromium.

**How it showed.** Somebody knocked, and nobody answered for five minutes. They were told `denied`: *the members voted not to admit this device*. The members read that the vote *has failed*, as they did when a newcomer had only hung up.

**Cause.** A question had one way to fail.

**Fix.** One that runs out of time gives the newcomer `no_answer`, with status 31. To the members, a vote with no *no* in it has *lapsed*, and the words say why.

**Test.** `a_newcomer_whom_too_few_answer_is_told_that_and_can_ask_again`, and *a vote that nobody answered has lapsed, and has not failed* in `web/tests/truth.test.js`.

**Cost.** One more refusal on the wire. A script gets 31 where it got 16.
