# The fault search, on the design for radios

The search now draws radios, channels, side calls and former members who multicast. It ran on 16 machines of 8
cores. Seeds shift with almost every commit, so each is given with the commit at which it fails.

| Commit | Seeds | Failures of safety | Others |
| --- | --- | --- | --- |
| `a1a4dd1` | 6,000 from 1,000,000 | 6 secrecy, 6 integrity, 2 disk | About 430, mostly gaps and waits for a seat |
| `3251a1a` | About 28,000 from 2,000,000, of 100,000. It was stopped | 4 one view, 4 secrecy, 3 minority | About 8% |
| `a47e4f3` | 16,000 from 3,000,000, with 283,482 views | 2 one view, 2 minority | 1,197 failed in all: 944 of time, 486 of progress, 37 unchecked and 4 out of processor time |

Searches of a few hundred seeds on one machine had shown few of the faults below, and mostly none. They are
about one in a thousand or rarer.

## Mended

- **A frame played twice, after a pause** (1000020). The memory of frames that came through two related calls aged by the
  clock, and a copy outwaited it in a suspended peer's socket. It now ages only while frames are played.
- **A frame played twice, after a jump** (1005180). A packet that was played in part waited for its other key. The
  jump forgot its speaker's stream, which alone knew what had been played.
- **A successor begun again** (1000516, 1002835). A member entered a successor by ticket, and then the closing's roll came. It
  replaced the call with its first view, and so forgot its votes there.
- **A bar lost with the view that ended the call** (2031347, 2062948 at `3251a1a`). The call was gone before its
  last events were read, so the bar had no family to be kept under.
- **Audio sealed in an old call for a barred device's key.** See [side calls](side-calls.md).

The first has a test of its own. The next three were checked only by replaying their seeds.

## Open

- **A thief's word** (2037757, 2045162, 2045200 and 2082437 at `3251a1a`; 3005873 and 3006511 at `a47e4f3` also have a thief, and were not traced). In each a disk was stolen, and a peer with no
  record of the call, which had already believed one true view, then believed a later one that seats only the thief. The likely way in is
  `may_jump`, where a ticket's issuer is believed. A newcomer has nothing but its inviter's word, but this peer had a view to check
  against. Refusing tickets in a call that was left behind was tried, and changed nothing for the first seed, so that guess is not confirmed.
- **A move with no press** (2075575 at `a47e4f3`, and 2038045 and 2038454 at `3251a1a`). A peer talks in a relative that
  seats a barred device. Earlier cases like it were errors of the checker. These were not judged.
- **Talk to one known to be barred** (2088111 at `3251a1a`). It no longer fails, perhaps because of the lost bar above, and perhaps
  because the seed has shifted.
- **A successor without a known bar** (3013377 and 3014518 at `a47e4f3`). In the first, a peer learns a bar in a relative, and then
  closes its own call, whose first view copies only that call's bars. In the second it regroups a call that never seated it.
