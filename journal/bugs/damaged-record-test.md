# The test of a damaged record failed by chance

Area: testing. Status: fixed.

**Found by** the review of the checks.

**How it showed.** `a_damaged_record_is_reported_and_a_ticket_gets_back_in` failed about one run in ten under load, with an
index out of bounds in the test itself.

**Cause.** It flipped byte 60 of every file in `calls/`. The peer makes its `.chain` file just after it reports the view, so the
kill could leave that file empty. The product was right: an empty chain is a normal state after a crash.

**Fix.** The test damages only `*.call`, which is what it is about. It asserts the same as before. Damage to every kind of file is
the job of `tests/commands/damage.rs`.

**Cost.** None.
