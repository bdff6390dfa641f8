# On Windows, left Ctrl opened the microphone when right Ctrl was the talk key

Area: equipment. Status: fixed.

**Found by** a tester (a model), from reading. Alt and Shift were the same.

**Cause.** Only raw input's virtual key was kept, which is one code for both sides.

**Fix.** The side of Ctrl and Alt comes from the `E0` flag, and that of Shift from the scan code.

**Tests.** `each_side_of_shift_ctrl_and_alt_is_a_key_of_its_own` and `left_ctrl_is_the_talk_key_only_if_that_was_saved_with_no_side`. They run on Linux. The change has not been run on Windows or under Wine.

**Cost.** A key that 0.4.0 saved names no side, and stays either key until it is picked again. To guess would leave somebody with a dead talk key.
