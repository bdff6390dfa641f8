# The fleet, after the redesigns

## What one machine showed

`scenarios/hosts/fleet_2000.toml`, seed 7301, on an otherwise idle virtual machine of 32 cores, in turn with the last release. Its cores waited for their physical host for 640 to 3,900 s in each run.
The limit on open files could not be raised, and was left as it was.

| Turn | `783b1573` | `788bf65d` |
| --- | --- | --- |
| 1 | Not over after 240 s | The calls did not form |
| 2 | Not over after 240 s | Not over after 240 s |
| 3 | p99 3,231 ms, gaps to 2,060 ms, 128,723 packets a second. Broke `time` | p99 3,047 ms, gaps to 2,220 ms, 159,447 packets a second. Broke `time` and `progress` |

The lab itself ran up to 2.9 s late, so these figures measure the machine. A third of the fleet is too much for it.

## The question for separate machines

Does the whole `fleet` keep every promise when its peers have enough processor time, with packets of 1,500 bytes, and through the loss of a host's power? The last release did, with a p99 of 739 ms.
The one run above has a quarter more packets than that release, and a broken `progress`, which may be the machine's or the program's.

Eighty hosts of four cores were 42% busy with the last release. Sixty broke `time` at the heal, and 24 of eight cores did so too ([earlier runs](real-machines.md)). So the smallest that can answer is those eighty, and a director.

A second question comes from one run of `crowd/five_hundred_mobile` on 32 cores, at `b5518c8b` with seed 9203. It played 66% of its frames, with gaps of up to 1,980 ms and a p99 of 10.8 s, and broke `time` and `progress`.
The simulator holds both. Is that the machine, or does a real call of 500 fail? `crowd/incident` has that call, and the same hosts can play it.
