# Two yeses of five expelled, just after two others were dropped

Area: membership. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A vote was lost two to two. The two noes were out of reach for 3 s, it was asked again, and the subject was banned for good.

**Cause.** Only those who dropped out during a question counted. The same held for a newcomer's admission, and for the question about another branch's ban.

**Fix.** [A question is also put to whoever was dropped in the 30 s before](../whose-answers-count.md), and to whoever said no to the last one. A restart does not forget the dropped.

**Tests.** `a_question_that_is_put_just_after_a_drop_is_put_to_the_dropped_too` and its neighbours, in `crates/lab/tests/secrecy/answers/electorates.rs`.

**Cost.** For 30 s after a drop, a new question needs as many yeses as before it.

**Also mended by it.** Another tester (a model) had a newcomer admitted over two dropped noes by a recovery (`the_noes_to_a_newcomer_count_through_a_recovery`), and a dropped no forgotten after 30 s where few members held it.
