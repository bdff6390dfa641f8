# The 513th bar lifted the first

Area: secrecy. Status: fixed.

**Found by** the judge of changed tests (a model), by reading. The manual gave it as a limit.

**How it showed.** After 513 later expulsions on a channel, the first device entered the next call, and heard those who had expelled it.

**Cause.** One number limited both what a device remembers and what a new call starts with.

**Fix.** A device forgets no bar. A call still starts with the newest 512, so that it has room for its own. An older one shuts its device out, and is put to a call that lists it.

**Test.** `the_oldest_bar_outlasts_any_number_of_later_ones`, in `crates/lab/tests/traps`.

**Cost.** Up to 64 bytes of memory for each bar, and lists that are searched in order.
