# A note is sent under a view that is not its sender's newest

Not traced, and it has no test. **Found by** the fault search, in a slice with roll calls that was meant for CI.

**How it shows.** In seed 30000000000224 the checker raises an alarm of secrecy: peer 3, at 8.613 s, sends its text under view 16.
A developer (a model) saw the same alarm for an alert, in another scenario.

The seed held on an earlier build of this release, which already had [withheld readers](text-leaves-out-seated-members.md). So it may be a regression, new timing, or the checker's fault.
It was not played on the final build.

**The slice** is `assert_safe_and_seldom_late(30_000_000_000_000)`, for `crates/lab/tests/slices.rs`. It fails on this seed, and so is not in CI.
In the same run, seed 30000000000216 waited 29 s after a heal, and two seeds had gaps.
