# The promises, checked from outside

The lab and the protocol grew up together, so they may share a blind spot. `checks/outside` was
written by a model that had read neither: only the five promises, the required command line, the
README, `docs/` and `muster --help`. It drives real processes with `--json --audio synthetic`, records
what each was given and printed, and judges the record. [Its README](../checks/outside/README.md) says
how to run it.

**Commit checked: `1615132`.** Everything held in one whole run with a new seed, 4. It was a release
build, on one shared 32-core machine with a load average of 5 to 14, at `nice -10`, and took 182 s.

Earlier, everything held at `0a49cc1` (seed 3, load 11 to 14) and at `4f6563e` (seed 2, no LTO, load
near 65). The run before those, with seed 1, raised one alarm: the slow disk below.

## What is promised, and the result

| Promise | How it is checked | Result |
| --- | --- | --- |
| **One view:** one list for each number | Every `view` line of one call and number is equal, and seats its reporter | held, 3,284 checks with the next row |
| A majority chose it | A majority of the view before ran within 2 s of its first report; a frozen call keeps its view for 30 s | held |
| **Secrecy:** the removed hear nothing | No listener plays more frames than were spoken while the speaker's view seated it. No media leaves for the dropped | held, 19,501 checks in all |
| A joiner hears nothing earlier | Its first frame counts fit the time since it was seated | held |
| The expelled stay out | With a new ticket and name, an old disk, or expelled while asleep or cut off: status 15. Old tickets: status 11 | held |
| An eavesdropper gets no name, device key or call id | Searched for in 163,000 tapped datagrams | held |
| **Disk:** saved before reported | With each sync delayed 0.4 s by `strace`, three `view` lines each come at least that late | held, 3,448 checks in all |
| Never an older view | None is reported after an intact restart. With any disk, audio resumes only in a newer view | held |
| No nonce is reused | No tag and counter on the wire come twice with different bytes, across restarts too | held for links |
| A call survives a blackout | Six in a row, three of them with two of five disks old, wiped or garbled | held |
| **Minority:** talks on, changes nothing | 5 from 4 with the leader among the 4, 3 from 3, and a leader that hears nobody. Joins are refused and leaves go unrecorded | held, 57 checks in all |
| The sides merge unaided | After splits of 0.3 to 9 s, and after both halves have regrouped | held |
| **Time:** a new key within 2 s | Each undisturbed member reports a view within 2 s of the first who does | held, 12,518 checks with the next row |
| No gap over 500 ms | Each second of each staying pair | held: 200 ms at worst, in the story of a link that goes over to a relay |
| Joins, leaves, drops and returns end within 10 s | Under steady churn, the leader and another member each suffer SIGKILL, SIGSTOP, and intact, old, garbled, truncated and missing records. Also storms in a call of 20 | held, 202 checks |
| Expulsions and `--ask` go to the people, and can fail | Three of six cannot expel, four can; a denied guest gets status 16 | held, 30 checks |
| Regrouping | Refused with a quorum; nobody follows unasked; old tickets and latecomers find the successor; a lone member regroups itself | held, 16 checks |
| Junk changes nothing, and a stranger gets no more than it sent | Seven kinds of flood at up to 108 MB/s, and one copied knock (646 bytes earn 202) | held: 40 ms at worst, against 100 |
| No packet is over 1,280 bytes | The tap | held |
| Bad input gets its status and a message, and loses nothing | Damaged, cancelled and pasted tickets; a ticket whose issuer left; nobody reachable (8 s); a frozen call (30 s); a port or home in use; a bad address, home, identity, name or scenario; no peer; unknown and ambiguous names | held, 33 checks |
| The commands do as documented | Ctrl-C, SIGTERM, a second Ctrl-C, `leave`, `call --new`, `join --add`, saved calls, no resuming after a hang-up, no undocumented exit status | held, 426 checks |

Each of the ten judges, and both rules about the wire, must also object to a doctored copy of the
run's own record. All did.

## What it found

**Junk could deafen a member.** At `205a3a8`, one thread sending random bytes that began with `0x10`
or `0x14` cost a member over half of its incoming frames, with gaps of up to 579 ms. Other junk at the
same rate cost nothing. The deaf peer used 8 to 14% of a core, against 50% under harmless junk, so it
was sleeping while its socket overflowed: the driver lets media and pulses wait for its next beat.
`4f6563e` fixes that. Floods in bursts were added afterwards, in case the fix needed a steady one.

Seen, and within the promises:

- In one storm at `205a3a8`, over ten listeners lost the same living speaker for 227 to 340 ms after
  the leader and another member were killed. The cause was not traced.
- A member whose syncs take 0.4 s hears a newcomer at once, but is heard by it only 0.8 s later. In
  between, `hearing` names the newcomer by a short device id, as `#285d9dc1`.
- `call --new` takes a seat in each saved call for a few milliseconds in order to hang up, so the
  others see two views.
- A member that wakes after it was dropped can print `live` for under a millisecond between two
  `returning` lines.

### Where the check itself was wrong

Five alarms were the check's own. Each was traced in the record, and the rule changed to fit the
docs. `--judge` then judged the same record again, except in the last case, which was in a story.
[A second model reviewed these changes](changed-tests.md#the-check-from-outside).

| Alarm | What had happened | The rule now |
| --- | --- | --- |
| A woken member played someone who had gone | The frames had waited in its socket since before its drop | The span reaches back to the SIGSTOP, and the *number* of frames is bounded, which it was not before |
| A regrouped peer played members of the old call | The documented overlap, told under the new id | The old call's views count for 3 s |
| A slow disk played a newcomer before its `view` line | It plays on the certificate and reports on the sync | A committed view that seats both will do |
| `call --new` never reported a view that seated it | Such calls are not mentioned | That peer is exempt in those calls |
| A question never reached its third voter | Two noes had already closed it | Two vote no |

## Does the lab tell the truth?

A call of 12 on loopback takes eight newcomers, one a second, with everybody talking. The lab then
plays the same. These are single runs on a busy machine.

| | outside | lab | outside, `4f6563e` | lab, `4f6563e` |
| --- | --- | --- | --- | --- |
| On the air p50, ms | 67 | 28 | 85 | 31 |
| On the air max, ms | 69 | 31 | 98 | 38 |
| Longest gap, ms | 42 | 0 | 55 | 0 |
| CPU for each frame played, µs | 28.7 | 27.5 | 34.6 | 34.6 |

- **CPU agrees.** Outside it is the scheduler's own count, over the frames in `status`.
- **The lab's time to be on the air is lower than a user's.** Its newcomer is already running. Here
  the clock starts at launch, and making a home and opening the port took 10 ms at the median. The
  first frame is dated by counting back from `hearing`, which adds up to 20 ms. That leaves about
  10 ms unexplained. The check demands only a factor of two plus 50 ms.
- **The gaps are different things.** `hearing` gives the longest wait between two frames, at least
  20 ms. The lab counts frames that missed their deadline, so its 0 allows waits of up to 150 ms.
  The tap supports `hearing`: in the uneven split, the majority's longest pause on the wire was 56 ms
  by Python's clock, and the longest gap that anybody reported 40 ms.

## What it cannot see

- **Keys.** It sees that a removed member plays nothing and is sent nothing, not that its secrets
  would fail on a recorded frame. Nor does it see which key is in use, or SFrame's counters, which
  are inside the link's seal. A `view` line stands in for the new key.
- **Votes.** It sees that a majority was running, not that it signed.
- **Power loss.** SIGKILL leaves the page cache alone, so only the order of sync and report is checked.
- **The peers' honesty about hearing.** Frame counts and gaps are their own word, apart from the tap.
- **A pair's first moments.** Gaps are judged from a `hearing` line 1.25 s or more after either peer
  was started, woken or reconnected.

Not tried: a full call, which takes 129 processes; calls over 20; several machines; delay, loss and
thin links; a full disk; real sound and the page; a peer or home of another version.
