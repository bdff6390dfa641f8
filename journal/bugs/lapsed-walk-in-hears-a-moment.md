# A lapsed walk-in hears for a moment

Area: secrecy. Status: open.

**Found by** seed 12 of the deputies' search, once [its rules judged a walk-in by its card](../out-is-out.md#who-is-a-walk-in).

**How it shows.** A period is closed, and a channel is kept. A speaker holds the closing, and has never had a walk-in's enrolment. That walk-in gets a seat by its assignment, and hears the speaker until it has shown its card.

**Cause.** An assignment's pass does not say whose card it goes with, so a walk-in looks like anybody else who was assigned to a kept channel.

**No fix was built.** Two were weighed, by reading.

| Option | Why it was not taken |
| --- | --- |
| No sound for a seat from a closed period until it has shown its card | Cards are shown 250 ms after a seat, in turns, and wait in a jam or a crowd. Each merge or recovery of a kept division would start that again, so everybody in it would have gaps past the limit |
| The deputy marks a walk-in's assignment, in a spare bit of its period, and only those seats wait | It looks right, and changes no layout. But every comparison of periods must mask the bit, and what 0.8.0 has signed stays unmarked. This is the one to try |

**Test.** `a_lapsed_walk_in_hears_nobody_who_holds_the_closing` in `crates/lab/tests/channels/deputies.rs` is expected to fail.
