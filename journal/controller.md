# One congestion controller for the device

Area: transport. Status: decided.

## The problem

Each call estimated the uplink alone, from its all-to-all heartbeats and each link's resting delay. Once links
were silent until used, a speaker's first word went to 59 links of which none had a resting delay. A device in
several calls could miss a cap that only their sum exceeded. Nothing told a full radio from a thin uplink, and
both drew repairs, probes and relay searches.

Figures are from `lab sim`, on one seed unless they say otherwise. Liveness, spreading and entry changed between
the rows, so a step's gain is not all its own.

## Options

| design | outcome |
| --- | --- |
| a ladder of rates scored by each pulse's wait (last in `4212bc0`) | needs a resting delay on each link, and heartbeats to learn it. Removed |
| round trips to different listeners of one burst | on paper only: one distant member looks like a queue |
| every listener reports a growing delay | on paper only: 59 reports, just when there is no room |
| trains of marks to two witnesses (`9e531e9`) | kept. Spacing within a burst needs no history, and others' traffic cannot get between the marks |
| marks alone for a full channel (last in `370504c`) | failed: see below |
| the lateness and loss of the streams that talkers hear anyway (`ba5ce9f`) | kept beside marks |

In the link's tests, one frame to 59 listeners finds 1 Mbit/s to within 25% in 190 ms, on at least 18 seeds of 20.

## What each step bought

| step | `cap_in_mid_call`: longest gap, ms | one device in three calls, capped at 700 kbit/s: longest gap, ms |
| --- | --- | --- |
| marks, a controller for each call | 2,680 | 24,700 |
| one controller | 900 | 7,960 |
| witnesses kept, trains spaced, two one-way waits are proof (`266fc86`, `bc85258`) | 280 | 540 |
| marks cut from 1 in 30 to 1 in 40, and from 1 in 6 to 1 in 16 in trouble | 440 | 620 to 860 |

A speaker kept room to forward for other talkers, though idle members did that. On 500 kbit/s it so had three
forwarders, who took 100 ms each. Five, with larger shares for those who are sent the bundle first, took
`sixty_on_500_kbit` from 91.7% played to 97.2, and `overload` from 92.7 to 96.0 (`f600f94`).

## Wrong guesses

- **That a witness whose link is failing should be replaced.** It fails because of our queue. Its successor took
  that queue for its resting delay, and a device sent four times its cap for 8 s with every wait at zero.
- **That trouble deserves many marks.** Each small burst of repairs got a train, which pushed the telling ones out
  of memory. On a radio, marks and replies came to half as many packets as the voice.
- **That a full channel can be asked.** With 28 talking on HaLow, all of them together got about two replies a second.
- **That talkers agree on who began first.** Behind a queue of 200 ms each saw the others begin later, so three
  talked under a limit of two. A stream's lag is now taken off.
- **That a limit should grow slowly.** A storm of joins filled a channel for 7 s, the limit fell from 50 to 2, and
  46 people stayed held on a channel that was a tenth full. It now returns to what was carried before.
- **That each talker can judge alone.** One with a long, lossy path sees what a full channel shows. It takes most.
- **That one talker too many must be held at once.** In a round of short answers on 1 Mbit/s, eight overlapped for
  a moment, and one was held for 1.3 to 1.8 s. Counting only talkers heard in the last 200 ms did nothing. Bearing
  three too many for 700 ms ended it on two seeds, and cost `overload` most of a point (96.1% played to 95.2).

## What that missed

| all talk, `must_carry = 2` | played, % | air, % | |
| --- | --- | --- | --- |
| 16 on HaLow, 30 s | 0 to 59-65 | 72 | the first figure is of 28, before streams were judged |
| 30 on Wi-Fi with no multicast, 15 s | 38 | 82 | the longest gap is 3.9 s |
| 58 on the same | 0 to 2.6 | 100 | 55 are held within 6 s, but control then keeps the channel full |

- The first seconds are lost because a talker is held only once it has heard two who go before it, and a full
  channel lets it hear few.
- In `overload` all 56 begin in one instant. The longest gap is 400 to 580 ms over seeds and builds, always then.
- A radio's cost for each packet reads as a cap that depends on the packets' length. Fitting both would tell
  a shared channel from an uplink before it fills. It was not built.

## One estimator, from the waits of the media

The controller had been tuned on 1 Mbit/s. So 160 small scenarios were drawn with nothing wrong but a cap: 3 to 40
members, 1.4 to 3 times what the speech needs, from the start or in mid-sentence, with a queue of 60, 200 or 1,000 ms.
At `bc75c14`, 62 broke a promise. A cap was guessed in two places, and both tried 1 Mbit/s whatever it was.

| step | broke a promise, of 160 | played, % | calls with a hold |
| --- | --- | --- | --- |
| `bc75c14` | 62 | 86.9 | 31 |
| Listeners tell of waits, and two waits give the rate; one more talker fits | 20 | 93.2 | 0 |
| A tree's bundle is chosen by its delay; no complaint behind a queue | 14 | 93.5 | 0 |
| The second bundle waits for the first's marks; a tree outlives shunned forwarders (`b7e3e3b`, `d615967`) | 12 | 95.0 | 0 |
| No guess from the heads of trains (`0f1390a`) | 9 | 94.6 | 0 |
| Waits whose answers waited too give no cap (`ba12efe`), and others' changes | 13 | 95.0 | 1 |

These were also the tuning set. Eight of the last 13 have the queue of a second. The fault search's 357 capped seeds
under 2,500, which were not tuned on, went only from 50 failures to 40: they mix caps with radios and other faults.

| scenario | before | after |
| --- | --- | --- |
| `one_thin_member`: longest gap, ms | 520 | 300 to 340; 340 with real processes |
| `overload`: longest gap, ms; played, % | 600; 94.9 | 380 to 400; 95.2 to 95.5 |
| `lossy_members`: played, % | 95.4 | 96.8 to 97.1 |
| `thin_links`: seeds with a false eviction while it forms | 2 of 8 | 0 of 16 (`d22c1d4`) |
| An unknown 700 kbit/s, first word to 35: gap, ms | 200 | 0 |

`overload` was no fault of the estimate. With 56 talking, each counted on forwarding for 55, found a mesh cheaper, and
sent three times a cap that it knew (`246ced9`). `thin_links` handed its lead to an entrant, who seemed wide only because it
had sent nothing yet. The bad members of `lossy_members` kept false caps for the whole run, and their repairs came too late.

### Wrong guesses

- **That two late listeners prove a queue.** Two that had been paused gave a cap of 300 kbit/s, and 780 ms of silence.
  It takes three waits, none from before a prompt mark.
- **That the jitter estimate tells rough weather.** A real cap raises it too, and failures went from 15 to 24 of 172. A
  mark that overtakes another by 25 ms does tell.
- **That the stragglers of `thin_links` needed serving despite congestion.** Eight seeds said so, and the next eight had
  three with evictions.
- **That every lossy link should get its bundles twice.** On a short one it delayed complaints, and broke two traps.

## Shedding by what gets through

A limit was halved every 200 ms, once most streams were both late and lossy. But a full queue can pass the same few
talkers whole, and hide the rest. Now lateness alone is the sign, those who fell silent without a word count as offered,
and the limit is what is seen to pass (`ba12efe`).

| all talk, `must_carry = 2` | first gap, s | played, % |
| --- | --- | --- |
| 16 on HaLow | 2.9 to 1.1 | 40 to 77 |
| 30 on Wi-Fi with no multicast | 3.8 to under 1.4 | 28 to 75-78 |
| 60 on the same, four seeds | never cleared; now under 3 on three seeds | 39 to 45, and 0.9 on the fourth |

The earlier runs lasted 12 to 15 s and the later 20, which flatters the second column.

### Still missed

- All of these break promise 5, in the first second and whenever a try at one more talker fills the radio.
- On the fourth seed a draining queue made answers seem prompt. Talkers took a cap, and their trees kept the radio full.
  Nothing yet tells a forwarder's packets on a shared radio from those on an uplink of its own.
- A path that becomes both longer and very lossy for everybody looks like a full radio, and talkers are held while it lasts.
- With no cap known, bulk is not paced. One broadcast of 90 kB filled a deep queue for a second.
