# Fixes that were taken back, and restored

Area: testing. Status: decided.

Three testers (models) ran real processes of 0.6.0, and reported 40 finds. With the fixes, at `d96af511`, 7 of 2,342 tests failed, and there was no time to trace them.
`f88c48c3` took back the changes of the protocol. That was itself red, since it kept three tests and a helper of a fix that it dropped. All of it has since been restored, and each failure traced.

| Test | Cause |
| --- | --- |
| `memory_stops_growing_once_the_history_is_full` | The age of a cancel was never forgotten |
| `a_handset_whose_process_is_stopped_can_be_removed` | Two changes crossed, and the test sent a confirmation in its old shape |
| `a_serial_port_s_lines_key_the_radio_and_tell_its_squelch` | It waited for a `say` that now waits for the gateway |
| `left_call_gains_a_companion` | A branch that was only being tried answered at its person's own gate |
| `only_an_early_leaver_stays_put` | A talk stayed on a guessed relay that had gone |
| `busload` | Newcomers knocked at every stale referral |
| `eight_camps` | A ticket's message had grown by one byte, which dealt the run anew. Without the byte it holds, **by luck** |

**What went wrong.** Fixes landed in batches, late, and the largest seeded tests were run only afterwards. Once the first failures had an owner from the start, all seven were mended within half an hour.

**What stays fragile.** `left_call_gains_a_companion` fails on about one seed in eight, on 0.6.0 too. So any change to the size of a common message can turn it red, over faults that are real and older.
