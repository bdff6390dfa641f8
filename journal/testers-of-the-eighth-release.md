# What a tester found in 0.8.0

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
