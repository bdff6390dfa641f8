# Open: some seeds of the search leave somebody outside

**Found by** the search: 9 of about 8,000 seeds from 97000000, with up to 12 peers and no radio or cap, and earlier runs.

**How it shows.** A join, a return or a leave waits for longer than `progress` allows, though a view has its quorum.

| Marked in `found` | From seed | Breaks `progress` on, of eight other seeds | Cause |
| --- | --- | --- | --- |
| `no_seat_after_a_heal` | 97003195 | 8 | Not known |
| `invalid_roll` | 50022136 | 6 | By reading: the roll is invalid, since most of an unfinished list have lost their disks. Regroup works |
| `left_out_by_a_regroup` | 97009787 | 4 | Not known |

**With no test of their own.** These also broke `progress` when those were taken, and are not traced: 50028417, 91001851, 94006779, 97000431, 97002479, 97005783,
97011566 and 97017051. So did the scenario of 94009505 on seed 8.
