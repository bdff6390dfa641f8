# How often to wake

Area: speed. Status: decided.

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

## First guesses about the rest

A talking member of four then woke 50 times a second and made three system calls each time. That
took about 120 µs, half of it in the kernel, where the floor took 57 in all. The other half had a
flat profile, with no function over about 3%: it looked like cold caches, though the virtual machine
has no counters to prove it.

| Tried | µs a frame in fours | Kept |
| --- | --- | --- |
| Whole-program optimisation in one unit | 46.2 to 43.3, for a build three times as long | No |
| The hot functions linked side by side, to spare address translations | 44.2 and 46.3 to 45.8 and 43.2 | No |

A profile of a build without link-time optimisation misled too. It read 56 µs, and blamed small
functions that the real build inlines.

## Cold memory

The guess about caches was right, and could be tested without counters: ask for a wake's state before
reading it, and see whether the time falls. Four commits went in with no figures. So
each was built afterwards, and all ran at once beside the floor, to share the machine's noise (load 6
to 18). Runs were 10 s, of `full_call` and of 25 calls of four. Cells are µs a frame, one for each run.

| Build | At 60 | In fours | Kept |
| --- | --- | --- | --- |
| The floor | 4.11, 4.25 | 9.9, 10.4, 9.9 | |
| Before, `276cddd` | 4.70, 4.91 | 25.0, 25.2, 24.5 | |
| Flat maps, and keys fetched ahead, `1d17c40` | 4.13, 4.30 | 23.6, 24.0, 23.3 | Yes |
| All of a wake's state fetched ahead, `bf55b35` | 3.65, 3.75 | 23.9, 23.8, 22.8 | Yes |
| One descriptor in a patient sleep, `751ae9c` | not run | 23.4, 23.0, 22.4 | Yes |
| A linker script of hot functions, `d6cd11f`, profiled afresh | 3.59, 3.68 | 22.9, 22.2, 22.5 | No |
| The same with an empty script | 3.62, 3.71 | 23.0, 22.7, 22.3 | |
| The same with the script, and every prefetch taken out | 4.15, 4.25 | 23.9, 23.5, 22.8 | |

- **Prefetching stays**, for 13% at 60 and 4% in fours. It is one `unsafe` instruction that cannot
  fault, on x86-64 and AArch64, and nothing elsewhere. Only x86-64 was timed.
- **It has a price in code.** A key must have an address to be fetched, which neither `aws-lc-rs` nor
  the `sframe` crate gives. So `aead.rs` calls AWS-LC's C interface, and `cipher.rs` frames SFrame
  itself. Tests hold both to those libraries, and to the RFC's vector.
- **The linker script went**, with its build script and its generator. It was worth 1% at most, as the
  first try had already shown, and it tied the build to linkers that read such scripts. Perhaps all
  the peers of a host keep their shared code warm for each other.

More was tried in the same way, each beside the build before it.

| Tried | At 60 | In fours | Kept |
| --- | --- | --- | --- |
| `epoll_pwait2` in place of `ppoll`, and no C wrappers | -1% | -1 to -5% | Yes |
| Keys indexed by seat, and the lab's short entries built on the stack | -2% | not run | Yes |
| Whole-program optimisation in one unit, again | +1 to -3% | -1 to -5% | No: a far longer build |
| Sent datagrams fetched before they are freed, to warm the allocator | -2% | +1 to +2% | No |
| The links' passing sweep every 300 ms and not 30, as a bound on its cost | -3% | -1 to -3% | No: it finds stalls |

A listener now counts the talkers of all its calls, and with four or more reads twice in a period.
That took the dispatcher of ten calls from 12% of a core to 3.3%, for up to 10 ms of delay.

The ratio to the floor moves with the host, by more than most of these gains. On an idle virtual
machine, alternately with `fb5c5c1`, three runs each:

| Floors | At 60 | `fb5c5c1` | In fours | `fb5c5c1` |
| --- | --- | --- | --- | --- |
| `2b95310` | 0.86, 0.83, 0.89 | 1.15, 1.23, 1.11 | 1.96, 1.92, 2.06 | 2.06, 2.07, 1.99 |
| `e84bc95`, most of an hour later | 0.91, 0.98, 0.95 | 1.28, 1.12, 1.12 | 2.00, 1.94, 1.69 | 2.37, 2.24, 2.20 |

That looked like a loss of 10% at 60. Run at once on one machine, `e84bc95` cost 2 to 3% more than the
earlier code (6.90, 6.57 and 6.48 µs against 6.75, 6.43 and 6.30). Which change costs that was not
traced. In fours, the gain over `fb5c5c1` was within the noise in the first set.

## What stands in the way

At 60, `sendmmsg` is 37% of the time, reading and sleeping 15%, the ciphers 9% and the lab's recording
4%. Sweeping the links and surveying the members take 5%, and nothing else is large. Of a wake's 17
packets the grid needs 13.6. The rest are heartbeats and reports to those outside a peer's row and
column. Halving them might close the gap, but every timer that finds a dead member is counted in
heartbeats. Forwarding on every other beat would add 20 ms, and fourteen frames don't fit a packet.

In fours, the kernel's half is a floor by itself. To reach 1.3, Muster's own half would have to shrink
by 70%, and it is spread over a hundred functions that each wait for a cold page or two.

**The silent leader** of 60 sends 655 heartbeats a second, and 85% of its time is the kernel's. On
loopback the sender also delivers each datagram and wakes its reader, which was 55% of the profile.
With delivery steered to another core (`rps_cpus` on a namespace's `lo`), one run read 0.71% of a core
where the run before read 1.0%, on a busy machine. Two cures were set aside:

- A slower heartbeat delays every takeover, to improve a figure that is mostly loopback's.
- A third lane, in which bare pulses wake nobody, would also spare each silent member most of its
  175 wakes a second. But pulses carry a member's flags and the replies to probes, which would then
  wait for a timer. The simulator has no lanes and no lab scenario is silent, so nothing would have
  tested that. It is the next thing to try.

## After the redesign for radios

### The roster ended patience

`full_call` had gone from 0.97 floors to 1.12, and `fleet` no longer formed. The guess was the new signatures.
A profile of `fleet_600` put BLS, Ed25519, X25519 and MLS at a few percent each or less, and the disk at 1%.
The cost was wakes. A talker in fours woke about 175 times a second, not 50, and its median frame delay was 1 ms, not 10.

Any control message counted as a change of the call, and a changing call is not patient for 400 ms. The hub's
roster is a control message, and comes every 500 or 750 ms. The simulator has no lanes, and no test asked.
Now only messages that membership has to answer count (`b11a66a`). With that:

- A speaker reads on its own beat if it hears anybody, and a listener to four or more once in a period.
- In a crowd everybody reads twice in a period. With one read, three frames to a bundle gave a delay of 60.0 ms at
  p99 on a busy machine, against a bound of 60. With two it is 55.
- [Bundles follow the path](bundles.md#bundles-off-the-radio).

Run at once on a busy machine, before and after, 25 calls of four cost 127 and 74 µs a frame.

### Prefetching goes

`b11a66a` has the prefetching, the unsafe AEAD and our own SFrame. It took turns on an idle machine with the same
code on `aws-lc-rs` and the `sframe` crate, with no prefetch. Runs were 7 s, each followed by the floor.

| | `b11a66a` | The libraries | At the median |
| --- | --- | --- | --- |
| `fleet_600`, µs a frame | 68.8, 75.7, 68.7 | 71.5, 73.6, 67.6 | +4% |
| `many_small_calls`, floors | 2.38, 2.52, 2.49 | 2.57, 2.71, 2.57 | +3% |
| `full_call`, floors | 1.08, 1.14, 1.09 | 1.21, 1.20, 1.09 | +9% |
| `full_call`, µs a frame | 6.13, 6.99, 6.60 | 7.71, 7.66, 7.21 | +16% |

Run at once on a busy machine, the libraries cost 7%, 7% and 11% more at 60. So the three bought about a tenth when
sixty people talk at once, and less than the noise on the mix that responders really have. That does not pay for
unsafe calls into a cipher, a framing of our own and hints in twenty files, so they are gone. The price is a
figure at 60 that is further from its target.

Leaving out only the fetch of each link and its keys cost 8% and 15% at 60, which is all of the gain. So there was no
cheap half to keep.

### Where it stands

At `339444e`, in turn with the release on an idle machine, `full_call` took 1.25 to 1.33 floors against 0.93 to 0.99,
and fours took 2.6 to 2.8 against 2.0 to 2.1. That is worse at 60 than before any of this, when it took 1.12 and missed
its delay. Three frames to a packet in place of four send a third more packets, the second read is a wake, and the
libraries cost their tenth. The links also came to stamp all media in between, and what that costs was not measured.

The kernel has about 40% of both profiles, which in fours is about a floor by itself. The rest is flat: at 60 no function
of ours has over 2.2%. So neither target is within reach of tuning. The release's grid sent fewer packets at a lower
delay, but a forwarded frame now has to be signed.

A silent leader of 60 wakes for each of its 80 beats a second, and the kernel has about 40% of its time, and the survey of the
members 10%. It cannot put those wakes off, since a first word comes in the same lane.
