# Three small faults at the system's edge

Area: networks. Status: fixed.

**Found by** the review of the operating system's edge.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After 12 s without descriptors, discovery had ended and tickets said 127.0.0.1 | A failed `getifaddrs` or `if_nametoindex` read as "no network", and nothing looked again | The last list stands, and the look is repeated every 2 s. Addresses come from that one look | `a_look_that_fails_changes_nothing_and_is_tried_again` |
| An idle peer kept 16 KB for each `muster events` that had gone | Only a report that could not be sent showed that | Each new reader clears out the gone, and so does each waiting command | `readers_that_have_gone_are_forgotten_though_nothing_is_announced` |
| `muster lab sim --timeline \| head` panicked | `println!` | The lab prints through `say!`, and goes on for its report and status | `a_reader_that_goes_away_costs_neither_the_report_nor_the_status` |

Restoring SIGPIPE's default would have been shorter, but a lab run writes to its children's pipes, and must outlive them.
