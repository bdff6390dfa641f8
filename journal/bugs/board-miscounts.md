# A row of the board counts the wrong people

Area: screens. Status: open.

**Found by** testers (models), with real processes. All showed again on a build of 0.9.0. The causes are by reading, under `crates/session/src/session/board`.

| Steps | The row | Cause |
| --- | --- | --- |
| One tablet sleeps through the evening's hang-ups, and wakes beside the morning's call | *1 of 4 present*, and names the three who are on the air as missing | It shows any one part that misses somebody, however small or stale |
| Three wait beside a channel's call that is cut off | *1 of 1 present*, and *The channel has another call* | Each who waits posts itself as a call of one |
| Somebody is moved while their tablet restarts | Present in the new team, and missing from the old | The lost are not read against the plan |
| A guest is the most senior member | No guests | A guest sums up, and cannot tell who has a card |
| A recorder waits by itself | One person present | Whoever waits posts itself, of whatever kind |
| A link's loss grows from 11% to 18% | `good`, at 11% | A change of under ten points is not sent |

One cause lies under most: a row is one part's post. It should be made from all parts, by person.

**Tests.** `tests/commands/open/board.rs` has the second, fourth and fifth, which are expected to fail. A test of the third was dropped: it raced with the moved device's hang-up.

**A scrape undoes a stop.** After `board --stop`, the next scrape of a running `board --metrics` begins the watch again, since `src/board.rs` sends the request that also starts it. Its test is in the same file.

[Alerts on the board](../alerts-on-the-board.md) has two more limits, known by reading.
