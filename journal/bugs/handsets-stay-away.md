# Handsets do not start, do not reach their carrier, or freeze a call as they stop

Area: equipment. Status: open.

**Found by** three testers (models), with real processes and a browser. Each showed in at least 3 runs of 3. The causes are by reading.

| Steps | What comes | Cause |
| --- | --- | --- |
| Kill a laptop, and start it with `join CHANNEL` | Its handset is not back in 30 s, and a call of three stays cut off | `src/process.rs` starts handsets only under `up` |
| Start the laptop with `MUSTER_CARRY=1`, and add a handset | No pairing code | The handset inherits the variable, has no card, and exits |
| Give the laptop its carrier once, and restart it with no `--via` | The handset never meets its channel at another site, and cannot be rung | Only this start's `--via` is passed on |
| Block UDP | The laptop gets through by TCP, and its handset does not | The laptop is its introducer, [so it dials nobody](carrier-is-missed.md) |
| Stop the package's service while two handsets are in a call of four, and syncs take 30 ms | The other two stay cut off | With no `KillMode=mixed`, each handset gets SIGTERM from the service and again from the laptop, and a second signal exits at once |

**Tests.** `tests/commands/open/handsets.rs` has the first two, which are expected to fail. The last is a race, and has none.
