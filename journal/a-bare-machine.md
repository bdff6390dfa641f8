# The README's commands on a bare machine

Area: testing. Status: decided.

## The problem

`cargo test` failed on a machine with only Rust and a C compiler, and Cargo then skipped every later test program. With the tools it took an estimated 45 to 60 minutes on four cores.
The demo needed an optimised build with link-time optimisation, of about 1,900 seconds of CPU.

A count by reading gave 47 tests that need other tools. Running them with those tools hidden gave 76, of which the terminal's were the surprise: they use ALSA's null device. One hung for good.
Three more came to need ALSA within the hour, once a screen stopped saying *On the air* without it. So the list cannot be kept by reading, and CI now plays the bare machine.

## Options

| For the switch | |
| --- | --- |
| A variable in the environment | No second build. But it cannot drop a dependency, and a test that it skips reads as passed |
| Looking for each tool, and skipping | A missing tool in CI would pass in silence |
| **One feature, `thorough`** | Chosen. Skipped tests are listed with their reason, and the second MLS library is not built. CI pays for a second build |

| For the demo | |
| --- | --- |
| A profile of its own | Not tried. It is a third build for whoever goes on to the tests |
| **The profile of the tests** | Chosen. It already optimises, and the demo holds in it |

`.ci/bare` makes the bare machine with a `PATH` of allowed programs, and an empty `libasound.so.2` ahead of the real one. It needs no root or container.

A plain run plays each story's first seed, and leaves out the slices of the search, the crowds and the twelve slowest other tests.

## Nothing was lost

Of the tests that `cargo test -- --list` gave at `f05c4af6`, a thorough list lacks four. One [demanded a bug](bugs/unseated-speaker-went-back.md), and three went with [the code that they tested](one-answer-to-who-hears.md).
With the feature on, each range of seeds is as it was.

## On four cores, both aims are missed

From a clean folder at `a872a455`, three copies side by side on an idle AMD EPYC, each on four cores:

| | Aim | Took |
| --- | --- | --- |
| `cargo run -- demo` | 5 minutes | 368, 370 and 370 s, and it held |
| Then `cargo test` | 15 minutes | **Stopped at 19 minutes,** with about 1,600 tests passed and none failed. Its build took 7.5, and the folder 12 GB |

**The wrong guess** was that the tests would reuse most of the demo's build. They turn on other features, so the workspace is built again, and each crate once more for its own tests.
Not tried: no debug data and no incremental cache, as in CI; and no optimisation for macro crates and test programs.

## CI is no quicker to speak of

The aim was 20 minutes on 32 cores, from 32. One run took about 28, with other work beside it for part of that. Two of its lanes failed, one of them early.

| Turn | Seconds | Bound by |
| --- | --- | --- |
| Builds and lints | 415 | Processor: the workspace is built five times, and linted |
| Simulated tests, screens, networks, faults | 646 | `eight_camps`, which takes eight minutes on one core |
| The bare tests, the commands, the check from outside | 446 | The bare tests: Cargo runs its programs in turn |
| Real scenarios and the demos | 126 | Real time |

`cargo nextest` and running the screens beside the simulated tests saved time, and the bare machine took most of it back. No change's own gain was measured.
Next: start `eight_camps` first, and begin each lane once its own build is done.
