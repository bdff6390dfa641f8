# How often to wake

At the baseline a peer woke for every datagram. Bare UDP shows what that costs: the same mesh is
several times cheaper when it reads its socket once in 20 ms. But a vote that waits 20 ms at each hop
makes every join slower.

## Three drivers

| Design | Commit | Idea |
| --- | --- | --- |
| Eager | `7717458` | Wake for every datagram |
| Gathering | `ca40063` | The driver watches the rate of traffic. While it is steady, everything waits: 21 ms in small calls, 7 ms in large ones, 2 ms just after a write or an event |
| Lanes | `9838958` | Two sockets share the port, and five BPF instructions sort datagrams by their first byte. Control wakes the peer at once. Audio, bare pulses and timers wait for as long as the core allows |

They ran in turn, on seeds 201, 202 and 203, on a shared 32-core machine with a load of 12 to 42. The
two CPU scenarios were cut to 5 s. One round of gathering was lost to a full disk.

| | Eager | Gathering | Lanes |
| --- | --- | --- | --- |
| `full_call`, µs a frame | 19.0, 17.9, 22.6 | 10.9, 11.8, 13.3 | 8.1, 7.6, 10.8 |
| its frame delay p99, ms | 21 | 31 | 38 |
| `many_small_calls`, µs a frame | 95, 90, 104 | 45, 45, 53 | 43, 43, 51 |
| its frame delay p99, ms | under 1 | 20 | 20 |
| `small_calls`, on the air p50 | 190, 194, 190 | 196, 192 | 191, 183, 204 |
| `small_calls`, on the air p99 | 962, 1,174, 1,495 | 1,019, 1,203 | 1,347, 808, 1,424 |
| `busy_call`, on the air p99 | 324, 643, 419 | 441, 418 | 423, 324, 515 |
| `busy_call`, longest gap | 300, 280, 260 | 300, 400 | 140, 520, 460 |

Seed 202 of `busy_call` broke a promise under gathering (a wait of 10.8 s) and under lanes (the gap of
520 ms). Neither cause was found. That call is always changing, so lanes are eager in it.

Lanes stayed. On time to be on the air the three differ by less than two seeds do. Lanes cost a third
less than gathering at 60, because they can afford a whole frame's wait there, and control never
waits by construction and not by a guess from the traffic. The price is up to 20 ms of delay for each
hop while several people talk, and a simulator that is more eager than the program.

## What it took

- **Heartbeats needed a kind of their own.** As control, those from members outside a peer's row and
  column would wake it more often than its own beat does.
- **A datagram that waited carries its arrival time**, from the kernel. The links find an uplink's cap
  from one-way delays of 14 ms and up, and would take the reader's wait for a queue.
- **Read, then speak.** At first the frames to pass on were handled just after the peer's own frame
  had left, and so waited a second beat. The median delay at 60 was 36 ms, and then 18.
- **Sharing a port must not hide that it is in use.** The first socket binds without `SO_REUSEPORT`,
  and sets it afterwards.
- **Patience made a flood deafening.** Junk that began like audio overflowed the sleeping lane, and
  half of the frames were lost. Now a datagram that no call takes ends patience for 250 ms, and no
  sleep is longer than 96 datagrams take to arrive.

## Wrong guesses about what is left

A talking member of four now wakes 50 times a second and makes three system calls each time. That
takes about 120 µs, half of it in the kernel, where the floor takes 57 in all. The other half has a
flat profile, with no function over about 3%: it looks like cold caches, though the virtual machine
has no counters to prove it.

| Tried | µs a frame in fours | Kept |
| --- | --- | --- |
| Whole-program optimisation in one unit | 46.2 to 43.3, for a build three times as long | No |
| The hot functions linked side by side, to spare address translations | 44.2 and 46.3 to 45.8 and 43.2 | No |

A profile of a build without link-time optimisation misled too. It read 56 µs, and blamed small
functions that the real build inlines.

## Did people wait longer?

The baseline, `c6a225d`, and `4f6563e` ran alternately on an otherwise idle machine, on seeds 311, 312
and 313, with all four scenarios at once. Much besides the driver had changed.

| | On the air p99: baseline | `4f6563e` | Longest gap: baseline | `4f6563e` |
| --- | --- | --- | --- | --- |
| `busy_call` | 1,150, 1,699, 530 | 419, 305, 901 | 180, 780, 1,520 | 60, 80, 2,280 |
| `leader_lost` | 615, 614, 717 | 506, 541, 592 | 60, 40, 60 | 40, 40, 40 |
| `small_calls` | 1,761, 1,637, 1,856 | 833, 1,018, 1,000 | 840, 160, 260 | 80, 140, 40 |
| `split_33_27` | 528, 521, 546 | 617, 1,018, 1,544 | 60, 60, 60 | 440, 600, 1,400 |

Each gap over 500 ms broke a promise. The one of 2,280 ms was not explained.

The split had got worse, and did so again on a second machine. So `4e52afe`, which has later work on
old keys and on finding caps, was run with patience and without, on seeds 312 and 313. Neither broke
a promise. With patience the merge took 497 and 625 ms at worst, and the longest gap was 160 and
180 ms. Without, the merge took 572 and 452 ms, and the gap was 140 ms, for 60% more CPU.

The baseline's merge of 900 to 1,900 ms had been blamed on the leader's CPU. On an idle machine the
same commit takes about 530, so most of that was the busy machine.
