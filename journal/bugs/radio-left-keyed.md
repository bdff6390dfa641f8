# A radio stayed keyed, or unkeyed, unknown to its gateway

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** The link to `rigctld` was out for 15 s as somebody talked. Ten seconds after it was back the radio keyed, with nobody talking, and stayed keyed after the gateway had ended. The gateway said `idle` and `working`. The other way round, `rigctld` restarted during a message, and the gateway stayed `transmitting` and counted in *Heard by* with the radio unkeyed.

**Cause.** The keyer took each order to last. It closed a connection with `T 1` unacknowledged, so TCP delivered that after the next connection's `T 0`. Its sign of life took any state of the key as healthy, and was skipped while the key was down.

**Fix.** `radio/rig.rs` reads the key every 1.2 s in both states, and sets it when it differs. That is longer than `rigctld` caches an order, or it would read its own order back. A connection that is given up is reset. A keyer that ends after an unanswered order waits for a reading that agrees, and tries for an hour while the rig is out of reach. A gateway that has timed out, or drops talk, no longer counts as a listener.

**Test.** In `tests/commands/gateway/faults.rs`: `a_key_that_goes_down_unwanted_is_let_go`, `a_key_that_comes_up_during_talk_is_reported_and_pressed_again` and `a_gateway_that_has_timed_out_is_no_listener`.

**Cost.** The gateway now also unkeys a rig that another program, or its own microphone, has keyed. A rig that denies being keyed when it is would be reported as failed. None such was tried.
