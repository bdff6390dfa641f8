# The fleet, after the redesigns

Area: speed. Status: measured.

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

## What they showed

Four runs, one of each and in this order, on the same 80 hosts. `fleet` had seed 9401, and `incident` 9402. All kept `one_view`, `secrecy`, `disk`, `minority` and `integrity`, and all broke `time`.

| Scenario | Build | On the air p50, p99, worst, ms | Longest gap, ms | Packets and µs of CPU a frame | Violations, and those that name a peer of one host |
| --- | --- | --- | --- | --- | --- |
| `fleet` | `b5518c8b` | 280, 1,846, 45,781 | 2,220 | 1.16, 157 | 1,008, 915 |
| `crowd/incident` | `b5518c8b` | 550, 3,299, 5,202 | 900 | 1.66, 611 | 38, 16 |
| `fleet` | `2735de72` with [always-bundles.patch](always-bundles.patch) | 247, 1,284, 4,098 | 1,540 | 0.71, 132 | 1,011, 850 |
| `fleet` | `783b1573` | 249, 1,480, 41,733 | 2,920 | 0.57, 109 | 1,528, 754 |

The third also broke `progress`, by six gaps that lasted to the end of the run, each with a peer of that same host. It was started before the incident's report was out, so their ends may have overlapped.
None of these builds had link-time optimisation. The waits of over 40 s were not traced.

**The first question is not answered.** While busy, that host had 46% of its time stolen, three others 37 to 50%, and the median 9%. The last release, which once kept every promise here with a p99 of 739 ms, failed too.
The wrong guess was that as many hosts meant as much processor: look at stolen time before the first run, and leave such hosts out. No host's power was cut.

**The second is in part.** With more cores the incident plays 98% of its frames, where the call of 500 on one machine played 66%. It still breaks `time`, and misses its p99 of 2 s.

## Single frames

The runs did show a cost that no single call had. Sending each frame at once, where a few talk and links have room, takes 40 to 65 ms off the median from mouth to ear. It also gives the fleet 63% more packets and 19% more CPU than bundles do,
and on busy hosts that went with a p99 of 1,846 ms against 1,284.

By the main figure, bundles win. The patch restores them, and was not applied: with it four simulated tests fail, which there was no time to mend. They are the two of `a_split_of_33_and_27_with_a_restart`, `regrouper_and_all_move` and
`too_many_half_on_one_radio`. Since then, a device [bundles whenever it wakes late](a-starved-talker.md), which keeps both gains.
