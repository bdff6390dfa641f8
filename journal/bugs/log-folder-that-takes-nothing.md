# A log on a failed stick stopped a handover, and hid a loss

Area: log. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** After End shift or a new card, `up` and `init` exited with 23. That was a regression: 0.4.0 passes. And with no inode left, rows were lost with no `lost` row.

**Cause.** The last holder's notes, and the mark of waiting rows, each needed a new file in `log/`.

**Fix.** Both go to the home if that folder refuses them. The mark can also be made by renaming a spare file.

**Tests.** `a_home_changes_hands_though_its_log_is_gone_and_that_gets_its_texts_later` and `rows_are_called_lost_though_the_log_s_folder_took_no_new_file`, seen to fail. The tester's scripts pass.

**Left.** A home that has turned read-only can be told of no loss.
