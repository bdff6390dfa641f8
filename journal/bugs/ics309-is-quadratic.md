# `ics309` is quadratic in the number of logs

Area: log. Status: open.

**Found by** a tester (a model), as a lead, on 0.8.0. It was measured once, on a busy machine, with synthetic logs of 100 rows each in small teams.

| Logs | Time |
| --- | --- |
| 400 | 1 s |
| 1,500 | 16 s |
| 6,000 | 265 s, and 1.3 GB |

**Cause.** Not traced. The setting of each log's clock against the others is the first place to look. Tests judge no speed, so it has none.
