# The log erased itself

Area: log. Status: fixed.

**Found by** the review of the operating system's edge.

**How it showed.** A desk stayed up on 16 channels while 70 card holders came and went. The newest file was number 4
after 50 people and 648 after 70, and none of 1,120 joins was left.

**Cause.** Each new file starts with the papers of the running calls, so that it can be read alone. Those were every
card ever seen there. At about 900 they passed 1 MB, so a file was full at birth, every line started another, and 16
lines deleted everything.

**Fix.** Three guards, because there were three ways in.

- Only the papers of those who are seated are repeated. A returner's are written again.
- What is repeated does not count towards filling a file. That alone is needed at 16 full calls, whose cards pass 1 MB.
- Only full files push old ones out. Otherwise the fix for [a bad file](log-one-bad-file.md), which starts a new one,
  would have let a dying disk erase the log in 16 lines. For the same reason a failed write is rolled back.

**Tests.** `more_cards_than_fill_a_file_push_nothing_out`, `a_new_file_repeats_only_the_cards_of_the_seated…`,
`files_that_go_bad_one_after_another_push_nothing_out`.

**Cost.** With 16 full calls of the largest cards a file is a little over 2 MB, and not 1.

**A second way.** After each failed sync the writer repeated every view and card, in case earlier lines were lost. Where writes
succeed and syncs keep failing, that is up to a megabyte every 3 s, which pushes all else out. It now repeats them at the first
failure and at the recovery (`syncs_that_keep_failing_do_not_fill_the_log_with_repeats`). This was found by reading.
