# Guests who are left alone let the excluded back in

Area: secrecy. Status: open.

**Found by** the model that wrote [what card holders tell their guests](excluded-hears-the-guests.md), by reading. The simulator shows it.

**How it shows.** A deputy takes a device off a channel, and it is dropped. It does not heed that. The last card holder hangs up. The device gets a seat among the guests. It heard them before [the last change to tips](guest-keeps-a-withdrawn-tip.md), and in this one run does not since. Why was not traced.

**Cause.** Guests do not get the plan. What they are told of it is not saved, and keeps a device from a new seat only while its teller has one.

**Test.** `guests_who_are_left_alone_keep_the_excluded_out` in `crates/lab/tests/channels/deputies.rs` is expected to fail.
