# The gateway misread two kinds of Hamlib's keys

Area: equipment. Status: fixed.

**Found by** a tester (a model), who held the code against what it talks to.

**How it showed.** A stand-in for a Kenwood TS-590 was keyed with `TX`, which airs its front microphone and not the call. A working CM108 key was reported as failed every few seconds.

**Cause.** The order was always `T 1`, where the data input takes `T 3`. And any `RPRT` in answer to `t` was a failure, though Hamlib cannot read a CM108's key.

**Fix.** `T 3` for everybody was the first idea, but Hamlib's `cm108_ptt_set` takes anything but `T 1` as an order to let go. So the keyer reads the kind of key from `dump_state`, and sends `T 3` only to one with two inputs. *Not implemented* and *not available* now mean that the key cannot be read, and such a key is set again at each look.

**Test.** `the_data_input_is_keyed_only_where_the_rig_has_one_and_the_sound_is_on_it` and `a_key_that_cannot_be_read_has_not_failed_and_is_let_go_again_and_again`.

**Cost.** Whoever feeds such a radio through its microphone's socket needs `--input mic`.
