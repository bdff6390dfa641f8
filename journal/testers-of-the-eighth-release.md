# What a tester found in 0.8.0

Area: testing. Status: measured.

The last build that was tried had [a new rule for dead-spot texts, and receipts along a chain](who-had-a-seat.md#why-it-was-taken-back). Both were taken back for a while, and the rule now goes by stays.

The tester was a model that had written none of the code. It used real processes, each in a network namespace, through the commands, their JSON, the page in Chromium and the terminal.
The machine was overloaded, so it judged answers and not times. It tried builds from along the way, some of them a developer's own. The control was 0.7.0.
On the release's last build it repeated only the finds (but for that of 1,000 texts), the dead spots, and two recorded rounds.

**Of 13 finds, 8 came with this release's own changes.** Ten are mended, and their scripts then passed. For one the manual was narrowed, and two are open.
Three of the eight stopped people hearing or reaching each other, and each was a safe rule with no bound: a lag that grew, a wait for an answer, and a backlog.

## Finds

| Steps | What came of them | On 0.7.0 | Now |
| --- | --- | --- | --- |
| Two guests are left on a channel, and one restarts. Two card holders start `up` | They never opened the call. Nor did they beside a call that knocked and could not hear | Open in 0.8 s | Mended: 0.9 s, and 5.5 s beside the deaf call |
| `--mic -` gives 0.6 s of sound and 0.3 s of nothing, for a minute. Somebody joins | They heard none of it for 19 s | 0 s | Mended: 0 s, and 3 s if the sounds last 140 ms |
| Five stand in a line, and one end sends 1,000 texts, which all get | Its next was refused with 3. One run | Not run; it had no such refusal | Mended |
| In that line, the far end acknowledges an alert, and answers a roll call | The sender read that nobody had. A text stayed at 3 of 4 | The same | Mended |
| Give `--via` a teammate who does not carry. They hang up. Restart | *No carrier*, amber channels, and `doctor` failed | Right | Mended |
| `org channels --file` with a channel `Charlie Talkgroup` | It was taken for a title. A list of five became one, with status 0 | Right | Mended |
| A roster has `Active (no driving)`; or `In-active`, or `Resigned` under `Current Status` | No card for the first. Cards for the others, without a word | Cards for all | Mended |
| Somebody is lost. A minute later, restart | They were lost *just now*, and had no callsign | No such line | Mended |
| Drop out and return. Later, restart on a disk from before that, and answer a text | `ics309` corrected a right clock by 43 s, and put the answer before its question | The same | Mended |
| Paste a notice below a backup, and `restore` that | Status 0, and the notice was dropped | The same | Mended |
| Two of five go out of reach. Three seconds later, ask to expel a third | Two yeses expel, though the two may have said no 5 s earlier. The screens truly say that two are needed | The same | The manual now speaks only of outages that begin during a vote |
| One is in a dead spot. Another hangs up, and the rest restart. The first returns | It alone shows the leaver as lost, until cleared | No such line | [Open](one-answer-to-who-hears.md) |
| Two of six regroup out of range. Another's device dies, the other three have blackouts, and the calls merge. That device starts | It stays out, and is told that the call is cut off. `regroup` takes it in at once. Always after three blackouts, and in one of three tries after one | The same | Open, with no test |

## Leads, not traced

- **A leaver read a text from a dead spot, once.** The sender was cut off. A member hung up, the text was written, and the leaver and one other member came back on disks from before the hang-up. A newcomer joined too. Nobody regrouped.
  That was 1 of 38 runs with the new rule for such texts (0 of 13 on the last build), on an overloaded machine, and 0 of 4 on 0.7.0. Thirty tries at forcing it, by whom the sender reached first, showed nothing.
  That run did not record whether the hang-up was confirmed. By reading, an old disk vouches for its old seat, so only the sender's knowledge keeps the text from it.
- In one recorded round, a text that was written within 0.1 s of a reader's return on an old disk never reached it. The sender's count named that reader as dropped.
- A revoked card now finds a channel's call of guests, and is seated there, though the card holders who had left that call held its notice. On 0.7.0 it found nothing. One run.
- Somebody who has hung up, and starts on an older disk after the call has closed, is told that the call is cut off, and is offered a regroup. So on 0.7.0 too.
- With the carrier on the base's own LAN and the base's uplink down, `doctor` exits with 0 on every device there.
- Six to ten seconds after a spell of 70% loss, a `say` that all got whole exited with 12, in 2 of 3 tries. So on 0.7.0 too.
- In a line of five the ends stay `unchecked` to each other, so an alert has no callsign.
- Three of five on one LAN with no router were paused, and two of them were called a lost site.
- A status such as `Retired nurse` or `CPR expired` gets no card, which `enrol` says. A column `Resignation Date` or `Not Active` is ignored without a word.

## What held

| Part | Tried |
| --- | --- |
| A vote's count | 14 outages that began during a vote, or just as it was put: kills, empty disks, flapping, closings, a regroup and `--ask`. None carried it early |
| Who hears | `say` and `talk` under short cuts, pauses, mutes, restarts, loss of 30% and 70%, and filters that drop only voice or only multicast. No status of 0 where all had lost words |
| Who is missing | Hang-ups, expulsions, revocations, rings, regroups, blackouts and spare devices |
| Texts and alerts | 42 random runs of five devices and 45 steps, some in a line and some with old or empty disks. No wrong reader, no count too high, and no row twice. Two lines ended frozen, and one alert that nobody else had got went with its sender's disk |
| A dead spot | 13 ways to hang up and come back meanwhile. Before the new rule, 6 gave the leaver the text. With it none did, but for the lead above. A reader who had only crashed can now lack the text after a blackout, and the sender is told |
| The log | Each saved log of formats 1 to 8 reads as it did on 0.7.0. Exports that were cut or edited fail, and those with CRLF or a BOM verify. A full disk lost no text |
| An upgrade | From 0.7.0 in mid-call, with standing alerts, a cancel that one had missed, a roll call and owed texts |
| The way out | A phone with a worse metric, a blocked port, a route taken by a bridge on every host, a new IPv6 prefix, another agency's carrier, and a carrier that moves, pauses or comes back empty |
| The page | Drafts and doubtful texts through a pause, a crash, a reload and a second tab |
| Recorded rounds | Ten, with about 149,000 checks of the promises, and the one miss above. In the first two the check of repeated packets was blind. The checker missed 4 of 155 forgeries |

Merges still misplace hang-ups, as the README says. That showed in 2 of 8 random runs of splits, blackouts and hang-ups: a leaver was counted as dropped.
The same eight had none with [the step that names stays](the-book.md), which is not in this release.

**Not tried:** replugged sound, handsets, gateways and rigs, maps, rings by one word, a real VPN, power cuts, and calls of over six.

## Wrong guesses

- A listener seemed to get nothing after a carrier's restart. The tester's count of frames had started anew.
- A blocked port seemed never to be left. The tester's rule had dropped the carrier's replies too.
- One-way cuts seemed to make a good listener count as losing. It was the spell of loss before them.

## A second tester

Another model, which had written none of the code, tried stays, lines, TCP and the rebuilt session in the same way. Each script drew its story from a seed, and held the answers against what had truly happened.
The control was the build that the first tester left.

| Story | Control | Along the way | The last build |
| --- | --- | --- | --- |
| A text from a dead spot, with a drawn fate for its sender, a leaver, a bystander and the rest | The leaver read it in 13 of 30 | 0 of 37 | 0 of 24, and no reader lacked it untold |
| Two or three branches cancel, invite, expel and restart, and then meet | A stranger heard a canceller in 13 of 40 | 0 of 48. Eleven needed *Let in* | 0 of 30, and nobody was stranded |
| After such a merge the stranger comes again on its own ticket or under a new key, regroups, cancels, and lets itself in | It heard them in 3 of 3 | 0 of 40 | 0 of 15 |
| Thirty random acts, some with old and empty disks | One doubtful leaver on a roll call, in 29 | One leaver shown as lost, in 32 | Not run |
| `status` against the frames played, under cuts, loss, pauses and restarts | Held in 4 | Held in 8. So this story does not tell the two apart | Not run |

The last build lacked a few later changes. On it, eight recorded rounds made 157,630 checks. Their 24 alarms had four causes, and none is a new bug:
a sender who was expelled; an alert that waited for a press in an `unverified` call; a view that a one-way cut still let in; and a reader whom the count named as dropped.
`checks/outside` played 73 stories on it, with those of the page and the upgrade, and everything held, time too. Its calls of 50 and 60 were not played.

### Finds

| Steps | What came of them | Now |
| --- | --- | --- |
| UDP is blocked, and a router silently drops packets of over 1,400 bytes | The device never got on the air over TCP | Mended |
| One is out of reach. Another hangs up, and the rest restart | The first showed the leaver as lost for good | Mended |
| The search, with the product made to ignore stays | No seed of 105 noticed. Unsabotaged, one counted a text as *0 of 1* in a call of four | That seed now holds, and a test has the case. The search still seldom draws a leaver beside a dead spot |
| Two card holders behind NATs, both given a carrier, try a call by ticket | Nobody answers, with UDP or without | A limit: carriers serve channels and rings |
| A filter passes only UDP of up to 120 bytes | Hails pass, so the device stays off TCP, and deaf. At 540 bytes all is well | Not tried again |
| With `--screens`, two thin scenarios | A screen was wrong for over 2 s in 4 of 5 runs | Open |
| Churn for 80 minutes | [Memory did not level off](memory-under-churn.md#a-longer-soak) | Open |

TCP otherwise cost 1 to 2.4 s of speech at each of these: a cold start, a refusal by ICMP or the host's own firewall, a block of one way, new addresses, resets, a closed port, an outage of 55 s and a sleep.
A second carrier took over with no loss that could be measured, and an idle device was rung through a NAT that forgets after 25 s.

The old lead of a text that never came has no record to trace. No text went missing untold in any of these stories, or on 196 fresh seeds.

**Not tried:** calls of over twenty, real sound devices, power cuts, *Let in* on the page, and altered code.

### Wrong guesses

- A long text seemed to cost 2 s of speech over TCP on a narrow path. The tester's filter had measured packets that the kernel had yet to cut up.
- A leaver seemed to be stranded in 3 dead spots. It had given up its ticket after 8 s out of reach, as the manual says.
- On seed 30000000960311 a count seemed to leave out a reader who had rejoined. Most likely the checker had held it against a later list of the same instant. The seed passes on a build in which that is mended, and whose run ends in the same way but is not the same throughout.

## A third tester

Another model, which had written none of the code, checked the upgrade, the packages and Windows. It was also the first to use the pages for orders, the board and deputies by hand, in Chromium, at 1180 and 360 pixels.
It ran real processes in network namespaces, on the release build of `33818465`. It judged answers and not times.

### Upgrades and systems

| Check | Result |
| --- | --- |
| The 35 saved homes of formats 1 to 8: converted whole, killed at each write, with no space from each write on, and on a full tmpfs | 1,668 conversions. Each interrupted one, started again, showed the calls, notes, notices and log rows of a whole one, and its log verified |
| The same homes, beside what 0.7.0 shows of them | One difference, which the changelog has: a guest of the expelled is no longer under `barred` |
| 0.7.0's 415 commands and options, and 1,259 statuses and JSON fields of one story | All are there, but for the 21 of the log's `present` row, which this run did not bring about |
| `cargo install --git` from a local address, and the package under a root of its own | They call each other, and `muster demo` holds |
| `.ci/windows` | The calls with Linux passed, and 599 of 600 tests. **It failed** on one that deletes the folder of an open file, which is now left out there. It was not run again |
| 13 reproductions of troubles with networks | All right, once each |
| The second checker of records, taught wire 7 | Two rounds, nothing broken, 32 of 32 forgeries caught. It saw 156,000 sealed datagrams, and none with the old first bytes. Blind to a part of the counter it raised 43,100 alarms, and to a part of a multicast's nonce 71 |

The homes were started alone, so this shows what they keep, and not that they meet again. A kill is no power cut: unsynced writes survive it.

### Finds

| Steps | What came of them | Now |
| --- | --- | --- |
| Three orders stand, and a reader is switched off. Cancel two, and merge both logs | **The ICS 309 lacked one cancel** | Mended |
| Replace an order | The ICS 309 said that the new one was replaced with itself | Mended |
| The sender's peer hangs as the page sends an order, and then dies | **The order was lost, and the page came back without a word** | Mended: a card says that it may not have been sent |
| A card has no channel, or a deputy takes somebody off their only one | *Everybody has acknowledged it*, while it sounded there | The words now say that they are not counted. `complete` still leaves them out |
| An order ends, a deputy makes a channel, and the sender restarts | Its last count gained a team that was *not heard from* | Mended |
| A voice of just 15 s | Refused as too long | Mended |
| Two of three card holders and a guest; or a revoked device in a call of two | The board said that all were present | Mended |
| Search the board for somebody who is present | Nothing, though the box offered to find a person | The box now says *the missing* |
| A long order on a small phone | Acknowledge covered all but two lines | Mended |
| The same, once acknowledged | Its card cannot be put away, and leaves 80 pixels for the rest | **Open** |
| A deputy moves somebody who has read an alert | It stands on for them after its cancel, and says that *its sender* is out of the call | The words are mended. It still stands until they clear it |
| Close the period | Neither the question nor the reply says that walk-ins' cards end | The question now says so |

### What held

- No guest, walk-in or assigned person stood in for an absent card holder in a count, through moves, a closing and a revocation.
- The next shift on a tablet was sounded again. A handset showed and acknowledged an order. A recorder aired a voice of 3 s and of 10 s twice.
- On a full disk, orders, cancels and acknowledgements exited with 23, and no deed that was confirmed was lost.
- The board turned amber 9 s after a cut. It stayed green through 25 s of 3% loss, and after each member's restart.
- A walk-in's code went through Chromium's fake camera, and they were on the air in 7 s. Sheets, `org take`, a revoked deputy and the metrics' text did as the manual says.
- `muster report` had no name, channel, text, address or whole id, in 317 lines from five peers.

**Not tried:** a real camera, phone or radio; Prometheus; orders behind a carrier; more than nine devices; and whether the page's siren can be heard.

### On later builds

These were debug builds, and the mends above were tried on them, but for the question of a closing, which was only read.

| Build | Tried | Result |
| --- | --- | --- |
| `2b4c2867` | `orders_in_turmoil` and `deputies_in_turmoil`; 0.7.0's options and fields; 570 conversions; `say` to a muted call | All held. A message that was refused was not played later |
| `f3204d58` | 236 conversions | None differed |
| `f3204d58` | Two recorded rounds, with 13,672 checks | **28 alarms,** below. The checker missed one forgery of 29 |
| `33818465` | The same two seeds | No alarm, but a seed does not fix a round's faults, and these were milder. It missed one forgery of 32 |

Both rounds ended in a frozen call, which a regroup mended. None of the alarms is of safety, and only the first of each kind was read.

- **Two of four came back with empty disks** (2 alarms of progress, 10 of texts). A text never reached those two, and its count named them as dropped.
- **Of six, two regrouped in a split and two others restarted** (16 alarms of late texts). A text waited 36 s, until the rest had followed, and then reached all.

The manual states both limits. The forgery that was missed, both times, strikes the joins from a returner's log. That was not traced.

### Wrong guesses

- A recorder seemed to air the siren and never the voice: 0.7 s of sound in 12 s. That was one run on full cores. Three longer ones had the whole voice, twice.
- A deputy seemed to be told *Saved* on a full disk. Two small deeds were taken, and were there after a kill, though peers held them too. With nobody in reach, 14 of 14 were refused.
- The mend for a lost order seemed not to work. The script looked for *not* in lower case.
