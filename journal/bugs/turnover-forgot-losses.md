# A turnover hid what the log had lost, and a live copy read as damaged

Area: log. Status: fixed.

**Found by** a developer (a model), from reading.

**How it showed.** Damage and `lost` rows went with their files. A form from `log --json` had no remark on files that were gone. A copy of a running log could have "lost its end".

**Cause.** Neither was kept or printed. A copy takes a file before the note of its end.

**Fix.** The last loss is kept as a `lost` row, and `--json` ends with `turned_over`. The note is written 2 s after its sync, or as the file is closed.

**Tests.** `a_text_that_damage_has_taken_is_still_missed_after_its_file_has_gone`, `a_form_from_printed_rows_remarks_on_the_files_that_have_gone` and `a_copy_is_whole_though_a_line_was_synced_between_two_of_its_files`. All were seen to fail.

**Left.** A copy that takes over 2 s, or spans the closing of a file, can still read as cut. It then does lack those rows. That is [mended in 0.8.0](../log-of-facts.md).
