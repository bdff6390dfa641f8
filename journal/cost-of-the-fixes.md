# What the fixes have cost a busy call

`muster lab run scenarios/busy_call.toml` with real processes: sixty members, a link each, and seven changes a second. The second release and `d9e90357` took turns, three runs each,
on an idle virtual machine of 32 AMD EPYC cores. Cells are the median and range.

| | `8284b24` | `d9e90357` |
| --- | --- | --- |
| On the air, p50, ms | 227 (221-229) | 299 (285-319) |
| On the air, p99, ms | 421 (363-445) | 704 (656-854) |
| Slowest rekey, ms | 181 (121-201) | 390 (371-427) |
| Longest gap in each run, ms | 80, 100, 80 | **800**, 80, 120 |
| Packets for each frame played | 1.81 (1.80-1.82) | 2.02 (2.01-2.04) |
| CPU for each frame played, µs | 634 (609-643) | 641 (624-653) |

The gap of 800 ms broke promise 5, for one pair. Its records were not traced, but the simulator showed [a likely cause](bugs/gap-of-one-pair-in-a-busy-call.md). The release had one of 740 ms in an earlier run, so these six runs do not show whether such gaps are now more common.

In the simulator, the slower joins came from [a stall that was taken for short air](bugs/stall-taken-for-short-air.md). With that mended, the same was played again, five runs each:

| | `8284b24` | `2921384c` |
| --- | --- | --- |
| On the air, p50, ms | 227 (225-232) | 234 (231-278) |
| On the air, p99, ms | 433 (387-489) | 456 (386-675) |
| Slowest on the air, ms | 523 (448-14,339) | 581 (535-2,965) |
| Slowest rekey, ms | 191 (181-209) | 271 (204-384) |
| Longest gap, ms | 80 (80-100) | 80 (80-140) |
| Packets for each frame played | 1.83 (1.80-1.86) | 2.04 (2.00-2.12) |
| CPU for each frame played, µs | 648 (627-654) | 648 (642-690) |

No run broke a promise. Two of the five still had slow joins, which is not traced.
