# The promises, checked from outside

Area: testing. Status: measured.

The lab and the protocol grew up together, so they may share a blind spot. `checks/outside` was
begun by models that had read neither: only the five promises, the required features, the README,
`docs/` and `muster --help`. It drives real processes with `--json`, records what
each was given and printed, and judges the record. [Its README](../checks/outside/README.md) says how
to run it, and [the list of promises](../checks/outside/PROMISES.md) has the rows named here.

## The last check of 0.8.0

**One view, secrecy, the disk and the minority held in both checkers. Time broke once: a gap of 530 ms at the heal of a 33/27 split. Members behind a one-way cut were once slow to say so.**

The judge was a model that wrote none of the product or the manual. The build was the release build of `48778463`. Only tests and documents changed after it.
Each story was played once, with seed 880041, on a 32-core virtual machine whose other cores ran the search and the browser tests. The 76 usual stories had eight cores to themselves. The six on request had four others, with `upgrade` from 0.7.0.

| Promise | Checks, usual | Broken | Checks, on request | Broken |
| --- | --- | --- | --- | --- |
| One view | 41,046 | 0 | 4,512 | 0 |
| Secrecy | 226,431 | 0 | 10,001 | 0 |
| Disk | 16,479 | 0 | 2,712 | 0 |
| Minority | 710 | 0 | 541 | 0 |
| Time | 202,509 | 0 | 783 | 0 |
| Progress | 409 | 0 | 30 | 0 |
| The log | 58,067 | 0 | 3,005 | 0 |
| Texts and alerts | 8,243 | 0 | 2,432 | **4** |
| The page | 43 | 0 | | |
| Orders, deputies, the upgrade | | | 103, 17, 23 | 0 |
| Forged records that must be caught | 92 | 0 | | |

Every other claim held. The longest gap was 420 ms, in `multicast_fails`. The turmoils and the stories with twins are not judged for gaps.

A second checker, which shares no code with the first, then played 22 rounds with delay and loss. Eighteen were of random faults among up to 20 members, on four cores: kills, pauses, splits, one-way cuts, blackouts, and old and empty disks.
The other four were the brief's failures, on eight cores. It caught 239 of 244 forged records, and **missed five**: three of a returner's log, and two of texts. Those were not traced. Made blind to a part of each kind of nonce, it raised alarms, so it does see them.

| The brief's failures, with everybody talking | Longest gap by ticket, ms | On a channel | The second checker |
| --- | --- | --- | --- |
| Eight join 50 within 3 s, and then three leaders die during a join | 158 | 256 | Held, both ways |
| 60 split 33/27, each side is asked for a join and a leave, and they heal | 326 | 401 | Held by ticket. **530 ms** for one pair on a channel |

A leader is killed a random 0 to 120 ms into a join, so not every death falls inside the rekey.

| Alarm | Trace | Verdict |
| --- | --- | --- |
| Time, once, in the second checker's split on a channel | One listener missed 530 ms of one talker, after the heal | **Real,** and not traced further. The README says that promise 5 can break in large calls |
| M12, four times, in a call of 20 | All that four members sent was lost. They said *cut off* after 2.5 s, just as the cut ended. In the other one-way cuts that lasted so long it took 1.5 to 2.1 s | **Real.** The manual says about 1.4 s. It is now a known issue |
| Texts, four times, in `channel_turmoil` | The author came back on a disk from 68 s before, and wrote two texts before it had a seat. Two readers had been wiped since that copy. The count said 4 of 6, and named them | **As the manual says.** The rule excuses only a wipe in the last 10 s, as in the run below, and is unchanged |
| Texts, three times, in the second checker | Each reader came back with an empty disk within a second of the writing. No count included it among those who had the text, and the last one named it | **As the manual says:** that reader's stay had ended |
| Texts, twice, in the second checker | The author and its one reader were cut off, 2 of 4, and the author was then revoked. Its count was 1 of 3 | **A stated limit** |
| The log, once: nine rows for eight alerts | The ninth, marked `late`, was a real alert that its author raised again just as this member joined | **False** |

Twice `channel_turmoil` needed a regroup. The second time, that author on its old disk was told that a live call was cut off, and was offered it. That fits a known issue.

Nothing ran on several machines, on a radio or on Windows. `checks/networks`, `checks/faults`, `checks/maps` and `checks/devices` were left to CI. The board, `muster report` and most other rows that 0.8.0 added are [not judged from outside](../checks/outside/PROMISES.md#what-080-added).

### The list against the shorter manual

Each row was read against [the rewritten pages](half-the-manual.md), and those against the old ones. The old field guide, and the pages on transport, performance and the lab, were not read.

| Found | Mended |
| --- | --- |
| One row was said more weakly: that changes of the list push no kept row out of the log (M77) | The page |
| Two sentences had become untrue: that a text never comes out of order, though its sender's disk has lost the earlier one; and that any call with no new view for 2.5 s is stalled | The pages |
| The log's kept rows take 41 MB, and not 37: orders have room of their own | The page and N263 |
| Limits were lost: all change address at once; whom `--ask` asks in a merge; the expelled who are not told after a merge; an excluded device keeps the secret; the 15 minutes of missed talk | The pages |
| `let-in`, installing from a git address, that `acknowledge` answers one order, and some fields of `status` were in no page | The pages |
| 19 promises had no row, among them the whole board | M167 to M185 |

**M54 asks more than either manual gives.** It has 81 on a Wi-Fi without multicast, where they say 60, and that more mostly works. The row stands, and is owed.

## The earlier checks of 0.8.0

**One view, the disk and the log held, and so did the page, deputies and the upgrade from 0.7.0. The run proves nothing about time, and is weak on secrecy: the machine was overloaded, and it was not played again.**

The judge was a model that wrote none of the protocol. The build was the optimised debug build of `345a7f4c`, and the seed 880021. That is not the last commit: `f8d61bbc` changes about 25 more lines of the product, in `link`, `log` and the host.
It played all 82 stories once, in five batches at once, beside builds and the lab's tests. That was the judge's mistake. The load was about 100 on 32 cores, and the check's own process stalled for up to 2.8 s.
That process stamps the events, and in some stories it is also the radio.

| Promise | Checks | Broken |
| --- | --- | --- |
| One view | 42,177 | 0 |
| Secrecy | 292,181 | 32 |
| Disk | 18,065 | 0 |
| Minority | 1,154 | 1 |
| Time | 261,280 | 17,475 |
| Progress | 428 | 4 |
| The log | 54,283 | 0 |
| Texts and alerts | 11,241 | 9 |
| Orders | 74 | 1 |
| Deputies | 17 | 0 |
| The page | 43 | 0 |
| The upgrade | 23 | 0 |
| Forged records that must be caught | 55 | 0 |

| Alarm | Trace | Verdict |
| --- | --- | --- |
| Secrecy, 31 times: more frames played than were spoken in that time | The 27 that were read are counts such as 76 frames of 73, or 293 of 73. In none was the speaker's share nil, so the speaker had seated that listener. Each that the summary printed lies beside a stall | **Probably the check's stalls,** which bunch frames. Not traced one by one, and four were not read |
| Secrecy, in `channel_turmoil`: a revoked guest played 116 frames of a member, up to 2.6 s after that took the notice | The member was killed as its command returned. The check's radio was 5 s behind, and another member got 132 frames of that speaker just then too | **No leak,** by that evidence: they were spoken before the notice |
| Texts, nine times, in `channel_turmoil` | In the four that were read, the authors had come back on old disks, and the reader had been wiped since those were copied. The count named that reader to the end | **As the manual says.** The judge excuses only a wipe in the last 10 s, which is too narrow. Five were not read |
| Orders: a count was never complete | Two orders waited, and the story acknowledged once. That command now answers one at a time | **The story's fault,** and not mended: `settle` must answer until none waits |
| Minority, in `earshot`: the majority was not whole within 12 s | Beside stalls of 1.8 s | Untraced. Nothing was wrongly admitted |
| Progress, in `deaf_leader`, `slow_disk` and `storm_of_50`, which then could not be played to its end | The first two lie beside stalls | Untraced |
| Time | Gaps of up to 1.9 s in the splits of 33/27, and 1.3 s in the storms of 50 | Untraced. The eight cores of those stories were not kept free of builds |
| Seven other claims, in `long_silences`, `earshot`, `messages` and `floods` | Lost frames, multicast that was not seen within 10 s, and gaps of up to 164 ms | Untraced |

**Again, on cores of its own.** The release build of `f8d61bbc` played the 76 usual stories on eight cores, with seed 880031. The other cores ran the search and other checks, and later builds.
**Time broke twice in 203,125 checks:** two listeners missed 503 and 511 ms of one talker, in `split_33_27_on_a_channel`. Everything else held, secrecy in all of 227,581 checks.
`ticket_turmoil`, `channel_turmoil` and `deputies_in_turmoil` held on four other cores, with the first run's seed. `turmoil_of_24`, `orders_in_turmoil` and `upgrade` were not played again.
The model that ran this had written one change to the links. After that commit the source changed only in [how a loudspeaker opens](bugs/loudspeaker-needed-a-new-function.md).

Earlier, on `1229d394`, which has work that was left out since, all 22 stories of `checks/faults` passed on four cores of their own. So did `checks/networks`, but for three stories that lacked their files in the judge's copy.

## The check of 0.7.0

**One view, the disk and the minority held, and so did the log, texts and alerts. Secrecy raised one alarm, which was no leak. Time broke in both splits of 33/27. Like builds on an idle machine show no clear regression.**

The judge was a model that wrote none of the product. The build was a release build of `6f284a47`, without link-time optimisation. The seed was 770013.
Each story was played once, on a shared 32-core virtual machine with a load of 20 to 150. Small stories had four cores, four at a time at most, and the calls of 50 and 60 had eight. A first start was stopped after 20 s, unjudged, to get off cores that were in use.

It played all 80 stories: `small` (66), `browsers` (6), `large` (4), the three turmoils, and `upgrade` from 0.6.0. It did not play `checks/networks`, `checks/faults`, `checks/maps` or `checks/devices`. Nothing ran on several machines, on a radio or on Windows.
**Most of what 0.7.0 mends is [not judged from outside](../checks/outside/PROMISES.md#what-070-added):** of its 29 rows, six are, and those only in part.

| Promise | Checks | Broken |
| --- | --- | --- |
| One view | 43,818 | 0 |
| Secrecy | 249,889 | 1 |
| Disk | 18,050 | 0 |
| Minority | 1,032 | 0 |
| Time | 219,186 | 5,551 |
| The log | 60,739 | 0 |
| Texts and alerts | 11,561 | 0 |
| The page | 43 | 0 |
| The upgrade | 23 | 0 |
| Forged records that must be caught | 90 | 0 |

Every other claim of a story held.

| Alarm | Trace | Verdict |
| --- | --- | --- |
| Secrecy, in `rough_night` | A member of the majority was stopped for 0.8 s, just after the view that dropped three. At the heal, 5 s later, it played 10 frames of one of those, who had no new seat yet. The speaker's own view seated it | **No leak:** B3 and B4 held. The rule also demands that the listener lists the speaker, and is unchanged. By the code, a member who doubts its quorum just after a drop listens to the dropped as companions. That step is inferred. Those files are as in 0.6.0, and the manual does not name the case |
| Time, 7 times, in `split_33_27` | Gaps of up to 621 ms, all before the split | **Real.** See below |
| Time, 5,544 times, in `split_33_27_on_a_channel` | Gaps of up to 1,597 ms: 3,020 before the split, 63 in it and 2,452 after the heal. Nine times a seated talker went unheard for over 2 s | **Real.** See below |

Both storms of 50 held, with 327 and 352 ms. The longest gap of any other story that is judged for time was 493 ms, in `ticket_rounds`.

### The call of 60, against 0.6.0

Those two stories ran at a load of over 100. They were played again on the same eight cores, by turns with another build. No rule but time broke in any run.

| Longest gap, ms | Load | 0.6.0, played first | `6f284a47` |
| --- | --- | --- | --- |
| On a channel, seed 770013 | 49 to 60 | **1,007** | **1,252** |
| On a channel, seed 770014 | 30 | **566** | **1,135** |
| On a channel, seed 770015 | 30 to 39 | **759** | **872** |
| By ticket, seed 770013 | 41 to 51 | 375 | **1,149** |
| By ticket, seed 770014 | 28 to 31 | 470 | **649** |

**The new build was worse in all five pairs,** and took 5 to 19% more CPU before the heal. But the builds are not alike: 0.6.0 was its release's own, whose profile has link-time optimisation, and the story nearly fills its cores.
At a load of 20 to 25, `6f284a47` held by ticket on both seeds, with 313 and 389 ms. A like build from the start of the last day's fixes then had 332 and 479 ms.
So want of CPU is the likely cause. The split on a channel held in no run of either.

Both releases were then built alike, and took turns three times on eight cores of an idle machine, on seed 770014, each under its own check.

| Longest gap, ms | 0.6.0 | `5e067af0` |
| --- | --- | --- |
| By ticket | 269, 479, 273 | 255, 276, 237 |
| On a channel | 439, 375, 363 | 421, **556**, 446 |
| CPU of both, s | 200, 177, 188 | 200, 181, 174 |

CPU is the same. On a channel the new build broke `time` in one run of three and 0.6.0 in none, and three runs cannot tell whether that is chance. That run's record was not kept, and is not traced.

### Rules that changed

`4b04848a` replaced the rules by which four stories failed in the check of 0.6.0.

- **A message ends with its last sound,** and no sooner than 2 s before `say` does. Two new forged records show that a lost tail and a hole are still caught.
- **An urgent press in a dead spot** must reach one channel if `status` has a person in touch, and both if not. The story forges the other outcome. If touch is lost during the tap, either passes: that is about a fifth of its draws.

Since `say` runs on for 2 s, the recorder of `record_of_the_day` is now killed 2 s after a message. That story no longer tests a crash at the end of one.

### A trial on an earlier build

`small` and `browsers` were first played on a build from about half an hour before, on two cores, mostly with seed 7003.

| Alarm | Trace | Verdict |
| --- | --- | --- |
| Secrecy, in `three_sites` | After a heal a speaker caught up by view 11, which seated a visitor beside it. The visitor played 17 frames in the first 385 ms of that view | **False,** as in the check of 0.5.0. The rule takes a speaker who is `cut_off` to know of its drop, and is unchanged |
| Three floods, in `floods` | Gaps of 119 to 319 ms, where 100 are allowed, while another story shared the two cores | Not traced. It held at `6f284a47`, on four |

## The check of 0.6.0

**One view, secrecy, the disk and the minority held, and so did texts and alerts. Time broke once, by a known issue. Four stories fail by rules of the check that are out of date.**

The judge was a model that wrote none of the product. The build was a release build of `493f92ef`, a trial merge that is not in the history. It has the code of `cf785ce7` but for two late mends: `48173fba`, of an RTP gateway, and a few lines of votes on bars.
The seed was 660001. Each story was played once, two groups at a time, on five cores of a shared 32-core virtual machine with a load of 55 to 95.

It played `small` (66 stories), `browsers` (6), the three turmoils, and `upgrade` from 0.5.0. It did not play `large`, `checks/networks`, `checks/faults` or `checks/devices`. Nothing ran on several machines, on a radio or on Windows.

| Promise | Checks | Broken |
| --- | --- | --- |
| One view | 20,810 | 0 |
| Secrecy | 71,999 | 0 |
| Disk | 10,515 | 0 |
| Minority | 862 | 0 |
| Time | 53,050 | 40 |
| The log | 22,088 | 0 |
| Texts and alerts | 10,621 | 0 |
| The page | 43 | 1 |
| Forged records that must be caught | 88 | 0 |

| Alarm | Trace | Verdict |
| --- | --- | --- |
| Time, in `three_sites` | One pair had a gap of 593 ms, within 2.1 s of a site being hidden behind two bridges. The next longest then was 121 ms | **Real.** It fits *A bridge between sites is found late*. Its packets were not traced |
| Time, 39 times, in `messages`, `record_of_the_day` and `replay_and_the_absent` | Since `a9f72758`, `say` ends about 2 s after its last frame. The check takes it to talk until it ends. Every alarm is in those 2 s, and the three messages that were counted came whole | **False** |
| The page, in `urgent_and_end_of_shift` | Urgent was tapped 3.2 s into a dead spot, and its alert went to both channels. The story demands one, and the manual every call if no person is in touch | **False.** The story fails only when it draws a late tap |

The rules are unchanged, so **those three stories of `say` will fail in every run** until the check dates a message's end by its sound. CI plays none of the four.

## The checks of 0.5.0

**No build of 0.5.0 has had a whole run here. Time broke in both runs of 33/27, and one report of hearing too much was a bug.** One bug of the gateway was found, and is open.

The judge was a model that wrote none of the product. Every run had seed 1 unless it says otherwise, on a shared 32-core virtual machine with a load of 40 to 160. Nothing ran on several machines, on a radio or on Windows.

| At | Played | Result |
| --- | --- | --- |
| `fd6b2eea` | `small` and `browsers`: 72 stories | Two checks broke: one of the gateway, and one of secrecy in 61,494. All 87 forgeries were caught |
| `02ea9608` | `keyed_radio`, on seeds 1 to 6 | The gateway's check broke on seed 2 |
| `02ea9608` | The three turmoils, and `upgrade` from 0.4.0 | `channel_turmoil` broke five checks of secrecy and four of the minority. The rest held |
| `02ea9608` | `split_33_27_on_a_channel` and `storm_of_50`, by mistake on cores that CI was using | **Both failed badly.** See below |
| `52010206` | 28 small stories, named below | Every check held |
| `52010206` | `storm_of_50` | Every check held. The longest gap was 381 ms |
| `52010206` | `split_33_27_on_a_channel` | **Time broke** in 1,358 checks of 46,399, with gaps of up to 1,126 ms. The rest held |

At `52010206` that makes 18,134 checks of one view, 127,925 of secrecy, 7,125 of the disk and 258 of the minority, of which none failed. Each story was played once, on eight cores that were not its own.
The small ones were `alerts_and_bad_disks`, `alerts_in_a_merge`, `audit`, `blackouts`, `churn`, `copies_in_a_split`, `earshot`, `even_split`, `expulsions`, `full_disk`, `halves`, `lost_tablet`, `many_closings`, `notes_and_the_expelled`,
`real_sound`, `regrouping`, `replay_and_the_absent`, `restart_on_the_small_side`, `revoked_among_guests`, `revoked_and_restarted`, `rough_night`, `secrets`, `slow_disk`, `tablet_in_a_split`, `tablet_in_the_other_call`, `twins_after_blackouts`, `two_calls` and `uneven_split`.
`split_33_27` and `storm_of_50_on_a_channel` were played on none of these builds.

A first start at `52010206` was stopped at once, unjudged, to get off those cores. One later commit, `85175a36`, changes alerts, and was not played.

### What was traced

| Alarm | Trace | Verdict |
| --- | --- | --- |
| The gateway | Both times, the sound came at the instant that it woke | **[A bug](bugs/gateway-airs-unkeyed-after-a-hang.md)** |
| Secrecy, in `three_sites` | After a heal a speaker caught up by view 11, which seated a visitor beside it, and held that for 305 ms. The visitor played 13 of those 15 frames. The speaker then got view 13, which had dropped both | **False:** the frames were of a view that seated both. The rule [is changed](changed-tests.md#the-later-changes-for-050), and the 72 records were judged again |
| Secrecy, in `channel_turmoil` | A listener was stopped for 4.5 s, and kept its seat in every view. It played what had waited 1.3 s after waking, once it had the views | **False.** The rule expects such frames sooner, and is unchanged |
| Minority, in `channel_turmoil` | One split followed another at once, and four of eight then installed a view. Its certificate has five votes: four of the earlier split's side, who were together for 2 s after the request, and one of the other | **False:** a majority signed. The rule takes no account of votes from before a cut, and is unchanged |

### What is untraced

At `02ea9608` the call of 60 got under two cores. Neither large call ever became whole. Gaps reached 11.9 and 7.4 s, and 158,300 checks of time broke. So did six claims of progress, and four claims of the split, among them that the sides merge.
Want of CPU is the likely cause of these, and of the gaps at `52010206`, when the load was about 150. But **neither story was played on a quiet machine, or on 0.4.0 under that load,** so a regression is not ruled out.

- **Secrecy raised 95 alarms in the split.** In 93 the speaker's view seated the listener, who had played no more in all than was spoken to it. That fits frames that were played late.
- **The other two are of one report, which that does not explain.** A newcomer played 63 frames of a speaker who had logged its seat 1.09 s before, which is time for 55. The starved speaker may have sealed earlier frames late. That would break B4. It has since been [shown, and mended](bugs/synthetic-frames-from-before-a-seat.md).
- **43 rows of logs have more talk than was heard,** such as 67.8 s for 43. They were not read.

## The check at `a12075dc`

**Every check held, in one run of all 82 stories.** Time has little to spare at the heal of 33/27, and broke there on a busier machine.

The checker was a model that wrote none of the product. The seed was 610000001, the build a release build, and every peer its own process. Stories had four cores of a shared 32-core
virtual machine, or eight for the calls of 50 and 60. Its load was 19 to 75. Nothing ran on several machines, on a radio or on Windows, and no call had over 60 members.

| Promise | Checks, of which none failed |
| --- | --- |
| One view | 45,451 |
| Secrecy | 243,703 |
| Disk | 19,188 |
| Minority | 1,197 |
| Time | 209,649 |
| The log | 61,302 |
| Texts and alerts | 12,815 |
| Forged records that must be caught | 87 |

| Story | Longest gap, ms |
| --- | --- |
| Eight join 50, and the leader dies in a rekey: by ticket, and on a channel | 161 and 233 |
| 33/27, likewise | 200 and 428 |
| `three_sites`, `carried_rounds` | 315 and 302 |
| The worst of the rest that are judged for time: `multicast_fails` | 420 |

Stories with copied homes or a handset, and the turmoils, are not judged for time. Rows that are marked *Tests* were not played.

**With the other cores saturated, B11 broke.** These are single runs on the same eight cores, at a load of about 60 to 130. They show no difference between the two builds that the load does not explain.

| Longest gap, ms, on seeds 71 and 72 | `9a6fb81d` | `7a03f8d7` |
| --- | --- | --- |
| Eight join 50, on a channel | 214, 491 | **584**, 274 |
| 33/27, by ticket | 406, **577** | **547, 561** |
| 33/27, on a channel | 497, **738** | **696, 600** |

One of seven other runs of that last story raised one alarm of secrecy, among gaps of 1.3 s. Its record was deleted unread, so it is **untraced**.

`--help` has every command and option of 0.3.0. At `5f28a376`, a program that was installed from a `file://` git URL ran its demo.

## Faults that overlap, and carriers under faults

Every earlier story let its call recover before the next fault, and carriers had met only one. Four stories were added, by a model that had read parts of the product and wrote none. All run only on request.

| Story | What it plays |
| --- | --- |
| `ticket_turmoil`, `channel_turmoil` | Four bouts of 14 kills, stalls, splits, regroups and bad disks among seven, 0.6 s apart on average. In each a guest is expelled or revoked, and keeps coming back |
| `turmoil_of_24` | Twelve times, several restart at once, and within 100 ms the leader dies or is cut off, or all crash. It is meant to catch votes ahead in flight, which cannot be seen from outside |
| `checks/networks carried_rounds` | Three sites behind symmetric NATs, whose routers, carriers and members fail |

A turmoil seldom has a healthy majority, so the rules of time do not apply to it. [Two rules of secrecy are eased there](changed-tests.md#from-9a6fb81d-on), but the speaker's own view must still seat its listener.

| At | Found | Since |
| --- | --- | --- |
| `9a6fb81d` | Three logs lacked a row, in eight runs of the random rounds | None in four at `e8bcf7b6`, or in 16 turmoils |
| `9a6fb81d` | A handset lost most of two presses of 16 | None of 32 at `f3499437` |
| `9a6fb81d` | A carried site whose NAT got a new address was silent for 1.3, 4.1 and 4.4 s, and twice dropped | Mended by `790e343b`. Six runs then had no gap over 387 ms |
| `e8209178`, `e840a455` | The new bridges broke time in `three_sites`, in four runs of eight, with up to 605 ms at the cut. At `9a6fb81d` those four seeds had 273 to 403 ms | Mended by `ccabdb7e`. That cut then held in six runs |
| `e8209178` | Once, a member of a returning site had its view 1.5 s late, and a gap of 825 ms | Not traced |
| `1910099d` | In one of those six runs, two of a returning site had a gap of 532 ms between them, as one was seated 400 ms before the other | Open. M42 allows it, and the rule does not |

**Seen, and not counted as faults.**

- **A member who has lost its seat talks again to one who was dropped before it.** The listener was dropped in view 32, which the speaker installed. Four seconds later the speaker learnt of its own drop, and the listener played it for about
  half a second, until both had seats. Those frames are under a key for companions, and the listener was neither barred nor gone. M42 allows that, but B3's *Seen by* does not, so the rule raised an alarm, in one turmoil of 24. It is unchanged.
- A relay that is stopped and woken passes on what waited in its socket. Listeners then count frames that are up to 7 s old.
- A speaker who catches up, and does not yet know of its drop, talks to whom the view that it has reached seats. That raised one false alarm in `three_sites`. The rule is unchanged.
- An old disk needs a Regroup to enter its channel's regrouped call, though that call seated it moments before (M68).

At `9a6fb81d`, `tunnel` kept every promise and bound with real processes on four cores. `dishes` kept every promise, and missed its bounds with 3,102 ms at p99 and 39% of the air. Each ran once.
Five of eight on a channel stayed up through 1,851 views in 20 minutes. Their files and threads did not grow. Their memory went from 3 to 14 MB, and had not clearly stopped: the chain and replay were still filling.
A later run took three through over 36,000 views in 25 minutes, by cancelling tickets, so with no churn of members. Their anonymous memory stood at 8 to 12 MB from 400 s to 700 s. It then rose to between 39 and 47 MB, and went no higher in the last 400 s.
The rise began as the log reached its 16 files and began to prune, which is the likely cause.

## The check at `cae72f69`

**One view, secrecy, the disk and the minority held, and no text or alert was lost, doubled or leaked. Time broke once, as a channel of 60 healed on eight cores. A handset lost most of two presses, and two logs lack a row.**

The checker was a model that wrote none of the product. All 77 stories ran once, with seed 600000001, on a release build. Every peer was its own process. Stories had four cores of a shared 32-core
virtual machine, or eight for the calls of 50 and 60. Its load was 19 to 103. Nothing ran on several machines, on a radio or on Windows, and no call had over 60 members.

| Part | Result |
| --- | --- |
| 59 small stories | 57 held, and all 87 forgeries were caught |
| Six with a browser | Five held |
| Storms, floods, enrolment, the lab's figures, and an upgrade from 0.3.0 | Held |
| `three_sites` | Held, with 333 ms |
| Eight join 50, and the leader dies in a rekey: the longest gap by ticket, and on a channel | 246 and 252 ms |
| 33/27, by ticket | 370 ms |
| 33/27, on a channel | **689 ms** |

| Row | What broke |
| --- | --- |
| B11, B15 | In the two seconds after that heal, 36 gaps were over 500 ms. 6.3 of the eight cores were busy |
| M104 | Of one press of 1.5 s, soon after the handset was in range again, only 10 frames came. Of another all frames came, but only 5 of its 15 notes could be told. Neither was traced, and the browser's share of the processor may be the cause. Such a press came in three of the story's six runs. The page and the pedal had none |
| M61 | Two members reported two views in a row, and have no row for the change between them. Earlier checks saw this too |

Both have since been traced and mended: [the presses](handsets.md#presses-that-were-lost), and [the rows](log.md#a-jump-that-hid-a-change).

`record_of_the_day` failed by its own fault: it demanded a callsign on talk that began before the speaker's card was checked. It now waits for that, and then held.

## The page, the devices and the upgrades

The earlier checks left the page, handsets, pedals, the mixer, a keyed radio, positions and replay to the program's own tests, which give each feature one fault at most.
Fourteen new stories put those, and silent channels, through stalls, cuts, crashes and bad disks.

| To learn who heard what | Verdict |
| --- | --- |
| Read the page's words, or count frames in `hearing` | Both are the peer's own word, and neither says when a sound was captured |
| Speak the page's socket from Python | It needs no browser, but that protocol is not documented, and the button's logic is in the page |
| **Chromium, with a microphone whose pitch tells the time** | Chosen. Each note that any listener plays must lie within a press on that channel. A position's latitude tells its time in the same way |

A note lasts 100 ms, and the browser is allowed 150, so a shorter leak would not be seen.

### Upgrades

The programs of `09203b5`, `8284b24` and `783b1573` each made an organisation and ran a team of nine, with an expulsion and a revocation. Then all were killed, and started as `3bc08f2a`.
Each team found itself unaided. The bars, notices, cards, backup and exported log held, and no row of a log was lost.

`--help` still has each of 0.3.0's 34 commands, with all their options. That release's own 230 command tests were run on the new program, and 199 passed.
The other 31 read a format or version directly, match a sentence, expect a bug that is mended, or meet a step of the changelog.

On a fresh clone of `cd3edba2`, the README's demo ran. So did that of a program installed from a `file://` git URL, and that of the Debian package, which `dpkg` had put under a root of its own.
`cargo install --path` worked too. `cargo test` was not run there.

### What it found

| At | Fault | Since |
| --- | --- | --- |
| `3bc08f2a` | 0.3.0 often logged a notice just after the expulsion that it caused. The new reader then called the expelled device verified, or a guest, in 2 logs of 7. The story had compared neither marks nor callsigns | Mended by `308072ee` |
| `3bc08f2a` | A card holder who left within half a second was logged as a guest, by all six members | The same |
| `c93fc9c9` | Two calls of a channel were opened apart. A member of the one that gave way, who was dead as they merged, needs a Regroup. So it did in 0.3.0. `two_calls` met it by luck, and `dead_through_a_merge` always does | Mended by `902f2c0b`, unless all who moved have restarted |

`muster log` of 0.2.0 put a revoked device's callsign on its earlier rows too, though the device had never shown its card. No later release does, so `upgrade` from 0.2.0 failed on that field in both runs.

Other runs, all with real processes:

| At | What ran | Result |
| --- | --- | --- |
| `3bc08f2a` | 22 of the testers' scripts | 20 passed. The other two, an echo between pipes and a channel with too many people, were not yet mended. At `cd3edba2` the echo died in 4.4 s, and `envoys_go` had no gap over 493 ms |
| `3bc08f2a` | The handset's story, four times | One press of 32 had 7 of its 15 notes. It was not traced |
| `60ae6c53` | 16 rounds of deaths and stalls in mid-merge, and a return after twelve closings | Nothing unsafe. A straggler needs a Regroup if the winner has closed since, and is not told if it has been expelled there. One join had no row in one log |
| `c93fc9c9` | The 63 stories that share cores, seed 14 | All five promises held. `two_calls` failed as above, and one press of a handset had 9 notes of 15 |
| `c93fc9c9` | `three_sites`, seeds 15 to 17 | The longest gaps were 472, 343 and 370 ms. At `de8d1233`, before `e06d0a47`, one run had 1,383 |
| `c93fc9c9` | Real speech behind a sudden cap of 70 kbit/s, with a recorder | Two gaps of 700 ms in the first 6 s, which is a known issue. Then 499 frames of 500 or more came, and each file played |

**An alarm of `minority` that was read as false.** With seed 16, a site reported view 18 from 265 ms after it was cut off, where the rule allows 250. Its certificate has 10 of the 19 seats, two of them beyond the cut.
The other side finished the same list 0.6 s later. The rule is unchanged.

### Alarms of the search

| Seed | Promise | Verdict |
| --- | --- | --- |
| 20000010597, 500144 | `minority` | False. [The checker is mended](changed-tests.md#from-3bc08f2a-on) |
| 31000000099 | `secrecy` | False: the barred reader that it names is the text's own sender |
| 31000002374 | `minority` | **True.** A signer of a past view gave up going back, and regrouped. When the old call then seated it, it left two followers and their quorum with no vote. No minority changed a list, and nobody barred heard it. Mended by `af90e13f` |

## The checks of 0.4.0 at `dea5164d` and `49eb50dc`

**Commits checked: `dea5164d`, and then `49eb50dc`, which has one more fix. One view, secrecy, the disk and the minority held at both, and no text or alert was lost, doubled or leaked.
Time broke at both, in the same two stories:** a channel of 60 on eight cores, and a site that only two members reach. In the second, members who were in reach were also dropped.

The checker was a model that wrote none of the product. The builds were release builds, and every peer was its own process. Stories had four cores of a shared 32-core virtual machine, or eight for the calls of 50 and 60.
Its load was 5 to 108. Nothing ran on several machines, or on a radio. These are all the runs.

| Part | `dea5164d`, seed 590000004 | `49eb50dc`, seed 590000007 |
| --- | --- | --- |
| 52 small stories | Two checks failed: a row of the log, and a fault of the check | All held, and every forgery was caught |
| Storms, floods, enrolment, the lab's figures, and an upgrade from 0.3.0 | Held | Held |
| Eight join 50, and the leader dies in a rekey: the longest gap by ticket, and on a channel | 257 and 321 ms | 233 and 439 ms |
| 33/27, by ticket | 368 ms | 332 ms |
| 33/27, on a channel | **773 ms** | **1,526 ms.** Once more on sixteen cores: 223 ms |
| `three_sites` | **1,525 ms, and two dropped.** On seeds 590000005 and 590000006: **1,102 and 820 ms** | **1,561 ms, and one dropped** |
| Carriers, three runs | Held, and no pair on one LAN stayed carried | Not run |
| 17 of the testers' scripts | 15 passed. `enrol` still does not warn of a channel with more people than seats. `envoys_go` was cut off at 100 s, with no gap over 500 ms in its last split | Not run |

| Row | What broke |
| --- | --- |
| B11, B15, B17 | Sixty on a channel who all talk fill eight cores. At the first commit every long gap came as the last of them joined. At the second, gaps of up to 1.5 s came then, and of up to 1.4 s among the 27 at the heal. 0.3.0 had 448 ms in one run here, and [395 and 814](convoys-and-tails.md#with-real-processes) in two others |
| B11, M4, M101 | The cut that leaves a site two bridges cost over 500 ms in all four runs. In two, hidden members were dropped within 3 s of one bridge's death, and came back by themselves about a second later |
| B10 | Once, as 17 joined across three sites at the same moment, one of them reported its view 2.02 s after the first report. Three views with no change of list came between |
| M61 | Twice a member reported two views in a row, and logged the second as `present`, so one join has no row of its own there. Both times it was catching up, or cut off just then. The manual says this of a jump |

The fault of the check was a figure that counted only unicast, and had nothing to count. It is gone, and `uneven_split` then held.

**Alarms that were read as false.** On overloaded cores, other runs of the channel of 60 raised alarms of secrecy. In the one record that was kept, three listeners each played one frame within 200 ms of the first report of a view
that seated them with its speaker. The speaker reported that view 700 ms after the first, and the rule allows 250. Counts cannot name a frame, and the rule is unchanged.
[Seed 20000010597](fourth-release-search.md) was read a second time: its peer went back to a call of which it was a member, whose majority had seated it again, and which had the same bar. No minority changed a list.

**Not checked from outside:** the page, handsets, pedals, the mixer, a keyed radio, positions, replay and Windows. Their rows rest on the program's own tests and checks.

## Checks as the redesigns landed

The same checker, on the same machine, at a load of 40 to 260. Each ran once, unless it says otherwise. The builds were optimised ones with debug assertions, but for the two that are compared.

| Commit | What ran | Result |
| --- | --- | --- |
| `9a82b3b6`, the merge by vote | 17 rounds in which three regrouped sides of a call of eight heal, and one member is killed or stopped in mid-merge | No list, text or alert was wrong. In three rounds the killed member came back without the vote, and was offered the winner (M18). At `159ea551` that happened in 2 of 13 |
| The same | A recorder that is paused, killed and ended, and an ICS 309 of three logs | Each file played, and each row stood once. The file that a crash cut short was in no row |
| `6c2bdf75` | RTP that wraps, starts again, is doubled, padded, long or mixed with junk | Every burst was heard whole |
| `fc64c451`, then `adc4f6d0` | `three_sites` | Nobody in reach was dropped. The longest gap was 760 ms, and then 520 ms, as the bridge was first sought. At the first a returning site also lost its own talker for 648 ms |
| `adc4f6d0` | The four stories of random faults | All held, with gaps of up to 311 ms |
| `b5b2160c` | 50 of the small stories | All held |
| `ab351e4b` | The calls of 50 and 60 | **B11 broke in `split_33_27_on_a_channel`,** in three runs of three: 1,619, 1,220 and 1,342 ms, nearly all among the 27. The release build of `159ea551` had 387 and 822 ms, and that of 0.3.0 had 448 |

The rounds of merges raised one alarm of secrecy and five of time, all about a scout. It had a voted seat in a relative, played it for up to a second, and gave the seat up. The rules know only of seats that a peer
goes on to report, so those rounds are not among the stories.

By reading, a handset's browser could have had its laptop connect to any address, and End shift could leave an alert that nobody could cancel. `765c8288` mended both.

## The check at `159ea551`

This is midway through the redesigns of 0.4.0: sites, bridges, the proposer's entry, notes and carriers are in. **One view, secrecy, the disk and the minority held, and so did the brief's three failures.
Time broke for a site that only two members reach, and for two on one LAN who went through a carrier.**

The checker was a model that wrote none of the product. Every peer was its own process, on four cores of a shared 32-core virtual machine, or eight for the calls of 50 and 60. Its load was 20 to 85.

| Part | What ran | Result |
| --- | --- | --- |
| 61 stories | Seed 590000001, once, in four parts. Five are new, and the four of random faults now send texts and alerts | All held. The longest gaps were 225 ms among 50, 387 ms among 60, and 429 ms as multicast failed |
| `three_sites`, new | The same seed | Blocked links, restarts and dead listeners held. The round with two bridges broke B11 and M4 |
| Carriers | 12 runs of restarts, a blackout, pauses, a guest, a move, a revoked carrier and 15 who talk | M99 broke |
| Notes | Six trials of full and damaged disks, hang-ups, a revoked member and odd texts | Nothing was lost unreported, doubled or leaked |
| The testers' scripts | 14 of them, once | 12 passed. `enrol` does not warn of a channel with more people than seats. One looks for an `urgent` event, and passes once it looks for the `alert` that now comes |

| Row | What broke |
| --- | --- |
| B11, M4, M101 | A site of four reached only two members of another site. The cut cost 1.2 s, and a later gap 3.3 s. When one of the two died, three of the four were dropped, and gaps reached 8.3 s. In the simulator 0.3.0 breaks `time` there too |
| M99, B9 | In five runs of six, some pair on one LAN was still carried after 14 s. When the carriers stopped, one such pair lost 859 ms |

## The check at `ddb55104`

This is 0.3.0 with the fixes of lost data and wrong answers, before the redesigns of 0.4.0. **One view, the disk and the minority held. Time broke once, in a call of 60 on eight cores.
Secrecy held as the brief states it, but a revoked tablet heard a guest (M74).** A message was lost (M81).

The checker was a model that wrote none of the product. Every peer was its own process, on four cores of a shared 32-core virtual machine, or eight for the calls of 50 and 60. Its load was 30 to 47.

| Part | What ran | Result |
| --- | --- | --- |
| The 45 older stories | Seed 580000001, once, in three parts | 7 checks failed, of about 528,000. Two were the check's own fault |
| 12 new stories | Seed 580000002, on shared cores. Five ran again once their own faults were mended | M74 broke. M81 broke in the first run, and held in the second |
| The same on 0.3.0 | 11 of them, once | Nine fail for the fault that they were written for, and one more for a leak. `twins_after_blackouts` passes |
| The testers' scripts | The 13 for these fixes, and two scenarios | One failed once: of 8 crowds that died on a full machine, one froze its call. On free cores none of 16 did |
| Variations | 19 scripts of copies, overlays, revoked tablets, crowds, gateways, messages, rosters and upgrades | The finds below |
| The search | The 2,160 seeds of up to 12 peers from 580000000 to 580002999 | 25 failed, one of them on secrecy |

| Row | What broke |
| --- | --- |
| B11 | As a channel of 60 healed, one of the 27 missed up to 787 ms of five others of its side. They had their seats about 370 ms before it was live. 6.4 of the 8 cores were busy |
| M74 | Only card holders warn. A guest who joins after the last has left is heard by a revoked tablet for good, though three other guests know |
| M81 | After a cut in mid-message, `say` waits for ever, and so does every later one, in 3 of 4 tries. The listener counts as not following until it gets frames, and no frame goes until it follows |
| M10 | If the call's own members came within the last half second, they count as part of the crowd, and nobody is on probation. Four calls of four froze |
| M79 | At its upgrade a gateway founds a successor by itself, as the changelog says of every saved call |

Seed 580002970 raised the alarm of secrecy. A speaker wakes, seals four frames, and in the same instant installs the view that bars a listener. The frames come first, so the alarm was read as false.
[Two rules of the check](changed-tests.md#changed-by-the-reviewer-in-the-check-from-outside) were wrong: one alarm of secrecy in `churn`, and one claim in `saved_calls`.

**Why the check had passed 0.3.0.** No story ran a copy of a home, put a guest beside a revoked card, crashed a gateway, or killed a crowd after its first seat.
Its rules were sound: given a copy in a split, `same_list` finds the fork at once. Rows M72 to M89 now list each such kind.

## The checks of 0.3.0

**Commits checked: `b51cc7ad`, and then `b465eb31`. At the first the five promises held in every story. At the second the promise of time broke twice, with gaps of 507 and 514 ms, and the other four held.
At the first, one storm found a new bug, against M70. Three of 24 replays fail there, and one of those breaks M6. The second has a new fault in how a roster is read.**

The two programs differ by [three small fixes](#at-b465eb31). The storms and the other replays were not repeated on the second. What follows is of `b51cc7ad`, until that heading.

The checker was a model that wrote none of the product. Each part ran once, and it changed no check. Every peer was its own process, on ten cores of a shared 32-core virtual machine.
*Load* is that whole machine's. Nothing ran on several machines, or on a radio.

| Part | What ran | Load | Result |
| --- | --- | --- | --- |
| Stories | `checks/outside --seed 9701`, all 45 | 16 to 42 | Status 0: all 522,484 checks held. The check's own disk stalled twice, for up to 116 ms |
| Replays | 24 runs of the latest testers' 13 scripts, with their controls. Up to nine at once | 11 to 17 | 21 passed |
| Storms | 32 runs of a minute's random faults among 2 to 8 members, eight at once. Seeds 970101 to 970132 | 3 to 13 | Alarms in six, and none of one view, secrecy or the disk |

The stories made 36,862 checks of one view, 217,728 of secrecy, 14,859 of the disk, 762 of the minority and 196,069 of time. Time held narrowly: the longest gaps were 499 ms in `multicast_fails`
and 496 ms in `channel_rounds`. Among 50 the longest was 138 ms, and among 60 it was 303 ms.

The storms made 1,068 kills and judged 4,275 reports of views. Of 343 bouts, 337 ended in one call without the final regroup. Only five storms judge gaps, and none has a rule for the minority.
The storms and replays have their own judges, which are not in this repository.

### What broke at `b51cc7ad`

| Where | Rows | What happened | Known issue |
| --- | --- | --- | --- |
| Storm 970126 | M70 | After a blackout all of a call of three were left out, two of them on old disks. One, five closings behind, was offered the frozen call. Its `regroup` waited 10 s, exited with 13 and started nothing. The other two regrouped, and it stayed outside. A script with only these faults did the same, and there a second `regroup` seated it. The cause was [traced later](bugs/regroup-follows-a-frozen-call.md) | "Calls stay stuck or apart", since then |
| Replay | M6 | Whatever read the terminal hung, and a second `y` [carried an expulsion that had not been shown](bugs/answer-to-an-undrawn-question.md) | "A hung terminal can answer an unseen question" |
| Replay | No row | Three rosters with a swapped callsign and channel get cards, where the script demands a refusal. `enrol` [points out a swapped row](bugs/rosters-misread-a-fourth-time.md) in each, but only one of the two in the roster that has two | None. The manual describes the warning |
| Replay | No row | `ring Lopez, Maria` and `ring MEDIC1` reach nobody. Both were [turned down](bugs/three-words-ring-nobody.md), and the manual now promises less | None |

The checker read the other five alarms, and found no broken row:

- **970104:** a ticket's holder was led to a successor and told that it needs a press (M28), which that storm never gives.
- **970110:** one member regrouped a frozen call, and the rest waited for their own act (M71).
- **970122, 970124 and 970125:** a member came back on a record from an earlier call, was told, and got in by one `regroup` (M18, M70). In the first it was four closings behind, and why no chain led it on was not traced.
  In the last, two others opened the channel 0.25 s after it had started. The record does not show whether they had heard of it by then, which M68 would turn on.

### Rows whose verdict changes

| Rows | Verdict at `b51cc7ad` |
| --- | --- |
| M70 | **Broken**, with old disks. It had held |
| M6 | **Broken** within this release too, on a hung terminal |
| B11 | Held in these runs, but **still owed**: its known issues are open, and their replays were not repeated |

Every other row keeps [its earlier verdict](#each-row-at-1346fdac-and-29b2d3d5). The earlier replays were not repeated, so what they broke counts as broken still, including B8 and B14 in [a split call of two](bugs/split-pair-closes-twice.md).

### At `b465eb31`

Another model that wrote none of the product checked it, in the same way, at a load of 1 to 7. The fixes are to `revoke --out`, to swapped cells in a roster, and to the end of a long piped message.

| Part | What ran | Result |
| --- | --- | --- |
| Stories | `checks/outside --seed 9702`, all 45, once | Status 1: 2 of 523,386 checks failed. The check reported no stall of its own |
| Replays | Six runs of five scripts, for the three faults and their neighbours | All passed. The three for the faults fail on `b51cc7ad` |
| New trials | Six cases of `revoke`, 12 rosters and six of piped sound. All but two also ran on `b51cc7ad` | Three rosters are read worse than before. Nothing else is worse |

- **B11 is broken.** [A one-way cut among seven who talk](bugs/one-way-cut-in-a-camp.md) cost one listener 507 ms in `channel_rounds`, on links of 39 ms. It cost 514 ms in `ticket_rounds`, on links of 21 ms, just after a round of stalls.
  That is the known issue "A bridge is found late". None of the three fixes touches relaying. No other row's verdict changes.
- **A swap on two rows gets through if the name differs** (new, and no row). Beside `Ann,MED-1,MED` and `Bo,LOG-1,LOG`, the rows `Cy Ng,MED,MED-2` and `CY NG,LOG,MED-2` get cards for the callsigns MED and LOG, with no warning.
  So do `Cy` and `Cy (spare)`. `b51cc7ad` refused both. The other way round, the sound rows `Cy,MED,CMD-1` and `Cy,MED-2,CMD-1` are now refused.
- **A long message still loses its middle,** as the README says. With a join 2 s into it, a member heard 41 s of 80, where it had been 23. A newcomer heard nothing of 64 s that a live source had held back from before its join.

## The checks at `1346fdac` and `29b2d3d5`

**Commits checked: `1346fdac`, and then `29b2d3d5`. The promise of time broke once at each, with gaps of 562 and 503 ms. One view and the disk held.
Secrecy had four alarms at the first, which [the record shows to be false](#alarms-at-1346fdac). Eleven of 55 replays fail, and in two that pass, both sides of a split call of two admitted somebody.**

The two programs differ only in how a roster is read and whom a callsign rings. The storms, and the replays of other faults than those, were not repeated on the second.

The checker was a model that wrote none of the product. Each part ran once, and it changed no check. The program ran on ten cores of a shared 32-core virtual machine.
Other work could use them too, and *load* is that whole machine's. Every peer was its own process. Nothing ran on several machines, or on a radio.

| Part | Commit | What ran | Load | Result |
| --- | --- | --- | --- | --- |
| Stories | `29b2d3d5` | `checks/outside --seed 9602`, all 45 | 19 to 35 | Status 1: 1 of 528,530 checks failed. The check itself never stalled |
| Stories | `1346fdac` | `checks/outside --seed 9601`, all 45 | 12 to 38 | Status 1: 5 of 525,896 failed. It never stalled |
| Replays | `1346fdac` | 55 runs of 42 scripts, for the faults that the last testers found, mended or not. Up to nine at once | 4 to 35 | 44 passed |
| Replays | `29b2d3d5` | The eight of those runs that are about rosters, callsigns and the button after a ring | Not recorded | All passed |
| Storms | `1346fdac` | 24 runs of overlapping random faults, and 24 slower histories of votes, cancels and regroups, eight at once. Seeds 960100 to 962400 in steps of 100, and each plus one | 10 to 23 | An alarm in one run |

| The stories' checks | `29b2d3d5` | `1346fdac` |
| --- | --- | --- |
| One view | held: 36,244 | held: 36,544 |
| Secrecy | held: 221,063 | 4 of 219,660 failed, falsely |
| Disk | held: 14,763 | held: 14,769 |
| Minority | held: 675 | held: 654 |
| Time | **broken:** 1 of 200,226 | **broken:** 1 of 198,284 |
| The manual's promises | held: 55,474 | held: 55,900 |
| The lab's figures agree, and each judge catches its forgery | held: 85 | held: 85 |

The storms have 3 to 9 members, delays of up to 60 ms and up to 2% loss. Some add failing, full, hung, slow, old or empty disks, jitter, or changes of address. They made 910 kills,
121 pauses, 860 changes of the network and 117 hang-ups, and judged 6,277 reports of views, 280 moves, 34,146 seconds of a pair's hearing and 309 logs. Each of 149 bouts had
to end in one call: 133 did so unaided, and 16 once those without a voice had regrouped. The storms and replays have their own judges, which are not in this repository.

Some of the replayed faults were races, so one pass says little of them. The scripts' controls were not run, nor the replays of [the check before](#the-check-at-2921384c).

### What broke at `1346fdac` and `29b2d3d5`

The last column names the line of the README's [known issues](../docs/reference/known-issues.md) that described the case at those commits.

| Where | Rows | What happened | Known issue |
| --- | --- | --- | --- |
| `channel_rounds`, in both runs | B11 | [A one-way cut among seven who talk](bugs/one-way-cut-in-a-camp.md) cost 562 ms on links of 37 ms, and 503 ms on links of 15 ms. The three stories like it held each time | "A bridge is found late" |
| Two replays | B11, M43 | [A pair's relay goes](bugs/relay-that-goes.md), on links of 100 ms. Five kills of five cost 556 to 584 ms, and two hang-ups of five cost 558 and 577 ms | The same |
| Replay | M2, M4, M11 | Beside [a leader that hears only in bursts](bugs/leader-that-hears-in-bursts.md), three joins of eight took 10.5 to 11.7 s | "Calls stay stuck or apart" |
| Replay | M11, M57 | An expulsion beside [a disk that had just begun to hang](bugs/disk-that-hangs.md) froze a call of three. A newcomer had no seat after 30 s, and was told | The same |
| Replay | B18, M11, M57 | Two newcomers with full disks froze a call of two | The same |
| Two replays | M16 | [Spare tablets in a call of two](bugs/twins-break-ties.md). With a partner on 0.2.0, two tries of five had not settled in 15 s. With both members' spares, one of five had not, and two kept an earlier tablet | "Spare tablets can unsettle a call of two" |
| Replay | M42 | [Two who were dropped from a rung call](bugs/rung-call-never-ended.md) were hung up after 60 s, as they talked | "A rung call can end while two still talk" |
| Replay | M61 | [People's second vote](bugs/log-across-relatives.md) was logged as their devices' | "The log can take a vote for an upheld bar" |
| Replay | M6, M9 | Beside a running peer of 0.2.0, `vote --to expel yes` [cast a yes to admit](bugs/answer-to-the-other-question.md), with status 0 | None. The changelog and the manual warn of it |
| Replay | M5, M11 | In a call of four, a member whose full disk had missed its last seat restarted as another died. Three ran and could write, and the call stayed frozen. It is [the cost of the fix for twins](bugs/twins-break-ties.md) | None. [The manual](../docs/design/membership.md#restarts) states the rule |
| Two replays that pass | B8, B14 | A call of two was split. A spare tablet came on beside each member, or beside one, who then hung up and crossed over. Each side closed the call unasked, into a successor of its own, and admitted a newcomer. No view number had two lists, which is all that the scripts ask, and the calls merged after the heal | None. The line on spare tablets does not name it |

### Alarms at `1346fdac`

That these broke no row is the checker's reading of the records.

- **`churn` raised the four alarms of secrecy.** Twice a member was stopped for 3.5 s. Each time two visitors joined, and shared views with it for 1.8 to 1.9 s, or about 90 frames each, before it was dropped.
  On waking it reported those views, and played 55 to 58 frames of each visitor. It reported no view that omits it. The judge allows for frames that wait in a socket, but `History.seatings` leaves out the views
  that a listener comes by after its drop. So it found no view of the listener's that seats the speaker. Counts cannot show which frames were played. The judge is unchanged, and can raise this alarm again.
- **Storm 960801** took 28 s to come whole. A member on a full disk had hung up, was killed, came back from an old copy, and was leaving again. The others removed it, and it changed its address 0.3 s later.
  Its peer ended only 30 s after that view, and the storm waited for this before it started the peer anew. That join took under 0.1 s. Why the leave took so long was not traced.

### Each row at `1346fdac` and `29b2d3d5`

*Held* means that the runs found no breach. *Now* is the runs at these two commits. A commit names an earlier check, which was not repeated.
A quoted cause is a line of the README's known issues. Where the verdict is *held* beside one, these runs did not meet that case, and the row is still owed.

| Rows | Verdict | From |
| --- | --- | --- |
| B1, B2 | held, with the replays of the fork by spare tablets. Known: "A copied home can fork a call" | Now |
| B3, B4, B20 | held, with [four alarms](#alarms-at-1346fdac). No second MLS implementation was run | Now |
| B5, B7 | held, also on a full disk | Now. Through power loss: `9401114c` |
| B6, B9 | held | Now |
| B8, B14 | held in the stories, also at 33/27. **Broken** in a split call of two with a spare tablet | Now |
| B10, B12, B13, B16 | held. The longest gap among 50 was 227 ms by ticket, and 230 ms on a channel | Now |
| B11 | **broken** in one story of each run, and in two replays: "A bridge is found late". Known besides: "Two who move together", "A large camp is slow", "A radio can fill itself", "Thin links have gaps", "A second vote can silence a speaker" | Now |
| B15, B17 | held. The longest gap among 60 was 260 ms by ticket, and 451 ms on a channel. That took up to 8 cores, and earlier runs on six or eight broke it | Now |
| B18, M2, M4, M5, M11, M57 | held in the stories and storms, and as 24 of 30 hung up in turn. Each is **broken** in one or more replays | Now |
| B19 | not checked | |
| M1, M10, M59 | held | Now |
| M3, M12, M13 | held: 1.5 to 1.9 s; 1.05 to 1.49 s; 8.1 and 30.0 s | `9401114c` |
| M6, M9 | held within this release, also on the page and in the terminal. **Broken** beside a running peer of 0.2.0 | Now |
| M7 | held | Now |
| M8 | held. An old disk [broke it](#what-broke-at-2921384c) in an earlier storm, and can still | Now |
| M14 | held, also as the terminal was resized. [One alarm](#alarms-at-1346fdac) | Now |
| M15 | 128 were seated, at 20 a second | `2921384c`. The refusal of the next: `74c799a` |
| M16 | held for one spare. **Broken** in two replays: "Spare tablets can unsettle a call of two" | Now |
| M17, M55, M58, M62 | held | `9401114c` |
| M18 | held in the replay of a ticket whose issuer has hung up | `2921384c` |
| M19 | no false alarm. A real fork was not checked | Now |
| M20, M28 | held within this release | Now. **Broken** with a newcomer on 0.2.0: `2921384c` |
| M21, M22, M26, M71 | held | Now. M26 among 42: `2921384c` |
| M27 | held. A merge can still [wait for the people](bugs/bar-declined-unasked.md), or [need a ticket](bugs/regrouper-needs-a-ticket.md) | Now |
| M68 | held. The closings of the split call of two were signed by spare tablets, or by a member who had crossed over | Now |
| M69, M70 | held. Known: "Somebody who is left out can be told late", "Calls stay stuck or apart" | Now |
| M23, M24, M25, M31 | withdrawn | |
| M29, M30, M32 to M38 | held, with the replays of rings | Now |
| M39, M46, M53, M54, M66 | not checked | |
| M40, M41, M47 | held. Known: "A newcomer can miss a pipe's next message" | Now |
| M42 | held in the stories. **Broken** in a replay: "A rung call can end while two still talk" | Now |
| M43 | held, after the gaps of B11 | Now |
| M44 | calls came whole again in four storms. Gaps were not judged. Known: "Two who move together" | Now |
| M45, M49 | held, also as paths shrank to 576 bytes. The longest gap was 439 ms. Known: "A large camp is slow" | Now |
| M48, M50, M51, M52, M56, M64 | held | Now |
| M60 | held, with the replays of a moved log, a failed sync and a lost file | Now |
| M61 | held in the stories, and in the replays of its mended faults. **Broken** in one: "The log can take a vote for an upheld bar" | Now |
| M63 | no panic, and no status that the manual lacks | Now |
| M65 | homes of 0.1.0 were converted, one on a full disk, and their call went on. A crash in the conversion was not checked | Now |
| M67 | `up` starts muted. A sleep was not checked | Now |

## The check at `2921384c`

The same three parts ran on ten cores, at a load of up to 38: `checks/outside --seed 8501`, 44 replays of earlier testers' faults, and 48 storms with 934 kills and 6,161 reports of views.
One view, secrecy, the disk and the minority held. Two of the stories' 523,991 checks failed, and four replays. Three judges had been [mended before it](bugs/false-alarms-on-full-cores-and-disks.md), and none of their false alarms came back.

### What broke at `2921384c`

| Where | Rows | What happened |
| --- | --- | --- |
| `channel_rounds` and `ticket_rounds` | B11 | Gaps of 543 ms on links of 40 ms, and 501 ms on links of 18 ms, at a load under 1. They were since traced to [the steps after a one-way cut](bugs/one-way-cut-in-a-camp.md), which is open |
| Replay | M6 | A voter out of range gave the third yes of five to a vote that the others had lost, and her regroup barred its subject. That was since judged [no bug](bugs/bar-declined-unasked.md#the-bar-itself-is-no-bug): a majority had signed |
| Replay | M27 | The same voter regrouped at once. The merge [asks the others about her bar](bugs/bar-declined-unasked.md), nobody answers in the script, and she stayed alone |
| Replay | M20, M28 | After a blackout of a call that asks, a new ticket did not admit a newcomer on the second release. It is the stated cost of [a fix](bugs/upgrade-in-between.md) |
| Storm 851000 | M8 | Two cancelled a channel's tickets and hung up. One came back from an old disk, inferred to be from before the cancel, and an earlier ticket seated a guest. [The threat model](../docs/design/security.md#what-no-design-can-do) excepts such a rollback, and the row does not |

Three alarms broke no row, as the checker read them. The fourth failed replay and one storm objected to statuses that the manual gives. Another storm counted 91 frames of a speaker in one report: they were late, not repeated, and why was not traced.

## The check at `9401114c`

Another model, which also read the code, checked the core's rows on six cores, at a load of up to 72. It ran `checks/outside` with seeds 12031 to 12033, `checks/faults`, about 50 directed histories,
40 power losses of an ext4 image, and 672 random runs with 6,833 kills and 41,015 reports of views. One view, the disk and the minority held, and so did secrecy in small calls. The large channels raised
711 alarms of secrecy, and the judge of the disk failed twice: the records [show no breach](bugs/false-alarms-on-full-cores-and-disks.md). Time broke among 60 on a channel, with gaps of 2.5 s, and beside other work
also among 50 and by ticket. It found seven faults, whose scripts were replayed at `2921384c`. Six of them passed, and the late yes to a lost vote did not.

## The check at `e731f00f`

The same three parts ran on eight cores, at a load of 4 to 53: `checks/outside --seed 7401`, 31 replays and 24 storms. One view, secrecy and the minority held, and 24 of the stories' 528,178 checks failed.

- **Time broke in two stories.** Among 60 on a channel there were 20 gaps of up to 694 ms, while the peers used 6.6 of the cores. A lack of CPU may be the cause, but that is not shown.
  Among ten on links of 90 ms there were gaps of 560 and 605 ms, as the paths shrank to 576 bytes.
- **The judge of the disk failed twice** in `full_disk`, [falsely](bugs/false-alarms-on-full-cores-and-disks.md#a-restart-on-a-full-disk). It had no rule for a member that stays on the air while it cannot save.
- **Six replays failed.** Five of them passed at `2921384c`: [a lost cancel](bugs/cancel-one-behind.md), [a rewritten log](bugs/revocation-rewrites-the-log.md), [a swallowed ticket](bugs/ticket-of-a-leaver-swallowed.md),
  [an offer that came and went](bugs/offer-comes-and-goes.md) and [false refusals after a heal](bugs/returners-told-of-a-frozen-call.md). In the sixth, which was not played again,
  [a follower's full disk froze a lone regrouper](bugs/full-disk-cannot-move.md#a-follower-freezes-a-lone-regrouper).
- **Two of 169 bouts did not end in one call.** A regrouper beside a relative that has cancelled its tickets [needs a new one](bugs/regrouper-needs-a-ticket.md), though M27 and M70 promise more.
  In another, under jitter and 3% loss, the last was seated 9.9 s after the heal, and all heard each other only after 12 s.
- **A replay can pass and leave the row owed.** Two asked only that [somebody is told](bugs/relatives-of-strangers.md) of a relative of strangers. The calls were still apart after 60 s.

## The check at `74c799a`

Another model, which also read the code, checked the same list on six cores, at a load of up to 72. It ran `checks/outside` with seeds 9411 and 9412, `checks/faults`, and 427 random runs
with 11,081 kills and 90,451 reports of views. It added 16 faults meant to last 11 minutes, of which two ended at 150 s, and 40 power losses of an ext4 image.

One view, the disk and the minority held. Secrecy had 135 alarms, all in one overloaded story, and those that it read fell in a stall of the check. Channels of 50 and 60 had gaps of up to 3.5 s.
It found eight faults. The scripts of seven passed at `e731f00f`, and that of the lost cancel at `2921384c`.

## The check at `bc71fc4`

**Commit checked: `bc71fc4`. The promise of time broke in four stories. One view, the disk and the minority held. Secrecy had two alarms, which
[the record shows to be false](#alarms-that-broke-no-row).** Just before, at `c6e5d78`, time broke in two of those stories, and M28, M47 and M70 each broke once.
Of [what broke](#what-broke), only the late relay was among the README's known issues at those commits.

The two programs differ in one thing: `bc71fc4` no longer saves the answers to an open expulsion. The storms and replays were not repeated on it.

The checker was a model that wrote none of the product. Each part ran once. The builds were optimised, without link-time optimisation, and had
eight cores of a shared 32-core virtual machine. Every peer was its own process. Nothing ran on several machines, or on a radio.

| Part | Commit | What ran | Load | Result |
| --- | --- | --- | --- | --- |
| Stories | `bc71fc4` | `checks/outside --seed 7302`, all 45 | 4 to 28 | Status 1: 1,129 of 540,542 checks failed. The check itself stalled once, for 102 ms |
| Stories | `c6e5d78` | `checks/outside --seed 7301`, all 45 | 6 to 46 | Status 1: 186 of 527,460 failed. It stalled once, for 116 ms |
| Storms | `c6e5d78` | 24 runs of overlapping random faults, in twelve mixes. Seeds 60000 to 61100 in steps of 100, and each plus one. Four runs had peers of the second release, `8284b24` | 22 to 39 | Alarms in two runs. No stall of the check |
| Replays | `c6e5d78` | Eleven scripts for eight faults that [the earlier check](#the-check-at-546b7ba) found | The same | Ten passed |

| The stories' checks | `bc71fc4` | `c6e5d78` |
| --- | --- | --- |
| One view | held: 35,542 | held: 36,161 |
| Secrecy | 2 of 227,001 failed, falsely | held: 220,096 |
| Disk | held: 14,265 | held: 14,236 |
| Minority | held: 726 | held: 726 |
| Time | **broken:** 1,127 of 207,690 | **broken:** 184 of 200,445 |
| The manual's promises | held: 55,242 | **broken:** 2 of 55,720, one of them falsely |
| The lab's figures agree, and each judge catches its forgery | held: 76 | held: 76 |

The storms have 3 to 13 members, delays of 2 to 60 ms and up to 3% loss. They made 1,016 kills, 213 pauses, 1,385 changes of the network and 140 hang-ups,
and judged 6,595 reports of views, 259 moves, 36,049 seconds of a pair's hearing and 200 logs. Each of 182 bouts had to end in one call: 153 did so unaided,
28 after one regroup each, and one did not. The storms and replays have their own judges, which are not in this repository.

### What broke

| Where | Rows | What happened |
| --- | --- | --- |
| `split_33_27_on_a_channel`, both runs | B11, B15, B17 | At `bc71fc4`, 1,029 gaps of up to 1,319 ms: 963 as the last of the 60 joined, and 66 after the heal. At `c6e5d78`, 177 and one, of up to 786 ms. The peers used up to 6.8 of the eight cores at the heal, where both stalls of the check fell. So a lack of CPU may be the cause, but that is not shown. By ticket the longest gap was 471 ms |
| `storm_of_50_on_a_channel`, at `bc71fc4` | B11, B13 | 89 gaps of up to 578 ms, of two speakers, after the third death of a leader. The check did not stall. At `c6e5d78` the longest was 241 ms. Not traced |
| `multicast_fails`, both runs | B11, M45 | Ten talk on links of 90 ms. Eight gaps at `bc71fc4` and six at `c6e5d78`, of 501 to 522 ms, as multicast stopped or missed one listener. The known issue covers only camps of over 13 |
| `ticket_rounds_unicast`, at `bc71fc4` | B11 | One gap of 519 ms, as a pair lost its direct path. It fits the known issue "A bridge is found late" |
| `real_sound`, at `c6e5d78` | M47 | A `--mic -` speaker was stopped for 1.4 s. A listener got nothing for about 1 s more, and the delay was not back within 100 ms of its usual 101 ms in 10 s. How large it stayed is not recorded. Seen once, and not traced. It held at `bc71fc4`, against a usual 171 ms. Another model then played it nine times at `c6e5d78` and eight at `546b7ba`, and all held |
| Storm 60301, at `c6e5d78` | M28, M70 | Two who had just left waited by ticket at a frozen call. Its member regrouped, and merged into another regroup 0.1 s later. The two were neither led on nor offered it, `regroup` refused them with 3, and they gave up with 13 after 30 s. A new ticket worked. No peer among the five still ran the release. Not traced |

Afterwards another model played the two large channels once more at `bc71fc4`, with the same seed, on all 32 cores of the idle machine. Both held, with longest
gaps of 120 and 108 ms (123 and 97 at `546b7ba`). That points to a lack of CPU, and does not show whether the program now needs more.

### Alarms that broke no row

That is the checker's reading of the records. No check was changed for them then. The first two are [mended since](bugs/two-false-alarms-from-outside.md).

- **Secrecy, in `split_33_27_on_a_channel` at `bc71fc4`.** A listener played 81 and 86 frames of two newcomers in one report, where the judge allowed 66. It had a seat in every
  view, had fallen over a second behind, and had played none of theirs before. Each can have spoken 89 since the view that seated all three. The judge excuses a backlog only of a speaker
  who was seated throughout the span.
- **`tablet_in_a_split` at `c6e5d78`** demands that a revoked tablet still hears both members of a cut-off side. It heard only the one who was given the notice.
  [The manual](../docs/design/membership.md#who-is-shut-out) sends it no unicast, and lets it open multicast, so the story asks for more than is promised.
- **The replay of [the flapping](bugs/flapping-after-a-heal.md)** demands an unaided merge, and none came in 25 s. Nothing flapped. The old call was frozen, and both
  of its members were offered the regroup within 0.2 s, as M68 and M69 ask. The replay does not take the offer.
- **Storm 61100** called a restarted member stuck. It had a frozen record and an offer, and one `regroup` seated it.

### Each row

*Held* means that the runs found no breach. *Now* is the stories at both commits, with the storms and replays at `c6e5d78` alone. *Earlier* is the check at `546b7ba`, and was not repeated.
A quoted cause is a line of the README's [known issues](../docs/reference/known-issues.md). Where the verdict is *held* beside one, these runs did not meet that case, and the row is still owed.

| Rows | Verdict | From |
| --- | --- | --- |
| B1, B2, B6, B7, B8, B14 | held | Now |
| B3, B4, B20 | held, with [two false alarms](#alarms-that-broke-no-row). No second MLS implementation was run | Now |
| B5 | held, with no power loss | Now |
| B9, B10, B12, B16, B18 | held | Now |
| B11 | **broken** in [four stories](#what-broke). Known: "Two who move together", "A large camp is slow", "A radio can fill itself", "Thin links have gaps", "A bridge is found late", "One narrow path" | Now |
| B13 | **broken** once, by gaps of up to 578 ms among 50 on a channel. The call stayed one, and B1 and B10 held | Now |
| B15 | the sides merged unaided, and by ticket it held. On a channel there were gaps after the heal, so it counts as **broken**. Known: "A large channel is slow to hear everybody" | Now |
| B17 | **broken** by the gaps among 60 on a channel. Held elsewhere | Now |
| B17, behind a token bucket | **broken**, and [mended since](bugs/token-bucket.md). Known: "Thin links have gaps" | Earlier |
| B19 | not checked | |
| M1 to M5, M10 | held | Now |
| M6, M7 | held in the stories. The replays passed at `c6e5d78`, which still saved the answers. Known at `bc71fc4`: "Restarts can lose a vote to expel" | Now |
| M8, M9 | held, with the replays. Both had faults earlier | Now |
| M11 | held. Known: "Calls stay stuck or apart" | Now |
| M12 | no false `live` in the replay, where there was one earlier. The 1.4 s was not judged | Now |
| M13 | held | Earlier. Now only its 30 s, in one storm |
| M14 | held | Now |
| M15, M16 | held | Earlier |
| M17 | held for short absences. A turnover of the list was not checked | Now |
| M18 | **broken**, and [mended since](bugs/no-chain-one-act.md) | Earlier |
| M19 | no false alarm. A real fork was not checked | Now |
| M20, M21, M22, M26, M27 | held | Now |
| M28, M70 | **broken** in [one storm](#what-broke), and held elsewhere. Known for M28: a loser's ticket on a channel, in "Calls stay stuck or apart" | Now |
| M68, M69, M71 | held | Now |
| M23, M24, M25, M31 | withdrawn | |
| M29, M30, M32, M33, M34, M37, M38 | held | Now |
| M35, M36 | held. A revoked device that has a seat can open multicast, as the manual says | Now |
| M39, M46, M53, M54 | not checked | |
| M40, M41, M42 | held | Now |
| M43 | held, with one gap of 519 ms. Known: "A bridge is found late" | Now |
| M44 | calls came whole again. Gaps were not judged. Known: "Two who move together" | Now |
| M45 | **broken**: unicast takes over, but [up to 22 ms too late](#what-broke) | Now |
| M47 | **broken** once at `c6e5d78`, and [not seen again](#what-broke). The cause is not known | Now |
| M48 | held, also beside the release, where it broke earlier | Now |
| M49 | held, also for ten talkers on paths of 576 bytes, where it broke earlier. Known: "One narrow path" | Now |
| M50, M51, M52, M56 | held | Now |
| M55 | held in the replay of its earlier fault. Not checked otherwise | Now |
| M57 | held. Known: a full disk loses its audio at a move, in "Calls stay stuck or apart" | Now |
| M58, M62, M66 | not checked, but for the damaged records in `churn` and `blackouts`, which crashed nobody | Now |
| M59, M60, M63, M64 | held | Now |
| M61 | held. Known: "Two damaged steps", "A device's own yes" | Now |
| M65 | homes of `8284b24` were converted in mid-call. One of the first release, and a crash in the conversion, were not checked | Now |
| M67 | `up` starts muted. The page and a sleep were not checked | Now |

## The check at `546b7ba`

Another model, which also read the code, checked the same list before the last fixes. It ran `checks/outside` whole with seed 7101 and in part with 7102 to 7105, three times with half
of the homes on the release. It also ran `checks/faults`, twins, a call of 128, and 372 storms, 69 of them mixed with the release. Those had 16,811 kills,
107,194 reports of views and 2,774 endings. Nine endings failed: three by faults of the product, and six by the storms' own.

One view, secrecy, the disk and the minority held. B11, B17, M18, M45 and M49 broke by issues that were known then: gaps of 0.5 to 4.4 s where multicast failed or
a path took 576 bytes, a token bucket, and a missing chain. M61 had one alarm, which was not traced. These were new:

| Rows | Fault |
| --- | --- |
| M63, M69 | [A device was told that nobody is on a live channel](bugs/no-call-on-a-live-channel.md) |
| M8 | [A cancelled ticket admitted again after restarts](bugs/cancelled-tickets-forgotten.md) |
| M8 | [`invite --cancel` confirmed, and cancelled nothing](bugs/cancel-confirmed-in-vain.md) |
| M6, M63 | [A vote to expel vanished or stuck](bugs/expulsions-forgotten.md) |
| B15, M11, M12, M27, M70 | [A call flapped for 15 s after a heal](bugs/flapping-after-a-heal.md) |
| M11, M55, M63 | [A join during a leave left a deaf seat](bugs/join-during-a-leave.md) |
| M48 | [A speaker on the release was played twice](bugs/release-played-twice.md) |
| M9, M11 | [A newcomer who tried again could not be voted on](bugs/two-votes-on-one-newcomer.md) |
| M27 | [Two live successors stayed apart, untold](bugs/relatives-of-strangers.md). Seen once, and it has no replay |

Other models used the program as its people would, and then tried to break the fixes. A report can hold several faults, and some overlap.
[The folder of bugs](bugs/README.md) has the causes and fixes.

| Tester of | At | Reports | Among them |
| --- | --- | --- | --- |
| The clients | `546b7ba` | 14 | [A channel heard what was meant for a caller](bugs/answer-heard-by-a-channel.md). [A newcomer heard a pipe's old sound](bugs/leftovers-in-a-named-pipe.md), against B4 |
| The operator's tools | `546b7ba` | 11 | [The wrong person was revoked](bugs/revoke-name-or-callsign.md). [One full disk kept every newcomer out](bugs/full-disk-keeps-newcomers-out.md) |
| The fixes of the clients | `d7c19ad` | 7 | [`up` hung up a channel that its person had come back to](bugs/leave-undone-on-a-full-disk.md) |
| The fixes of secrecy | `d7c19ad` | 5 | [Somebody who was voted out heard on beside a full disk](bugs/voted-out-beside-a-full-disk.md) |
| The fixes of stuck calls and gaps | `99477ca` | 5 | [`--mic FIFO` played a newcomer the past](bugs/live-sound-as-a-file.md), against B4. [One narrow path](bugs/one-narrow-listener.md), which is open |
| Later fixes | `df054db` | 5 | A decided expulsion lapsed after five minutes |
| The last fixes | `922a07a` | 2 | [A message for one call reached the next](bugs/muted-sound-after-a-stall.md). Restarts beside a full disk undid an expulsion, which is open |

## At `b31411b`

From here on this entry is history. What it calls open was open then, and its side calls are gone.

**Commit checked: `b31411b`, once by each of two checkers. One run failed, by a false alarm about one view. In
[the other](#the-other-checkers-three-runs) every check held. A fault that breaks the promise of time is still
[open](#a-leader-misses-those-whom-it-has-just-reseated).**

The run that failed was one
of the 35 stories with seed 63, and 6 of its 87,764 checks failed. The build was optimised, without link-time optimisation. It ran at
ordinary priority on a shared 32-core virtual machine with a load of 4 to 23. Nothing ran on several machines, or on a radio.
The model that ran it wrote none of the product. Afterwards it read how the log names people, to explain the failure.

| Promise | Verdict at `b31411b`, seed 63 | Checks |
| --- | --- | --- |
| One view | **failed** in `bad_input`: [the judge took two namesakes for one](#two-voters-with-one-name) | 6 of 9,471 failed |
| Secrecy | held | 35,161 |
| Disk | held | 4,180 |
| Minority | held | 131 |
| Time | held. The longest gaps were 424 ms in `wide_relay`, and 313 ms in `relay` | 25,120 |
| The manual's promises | held | 13,629 |
| The lab's figures agree, and each judge catches its forgery | held | 72 |

`rough_night` passed, but [its fault](#a-leader-misses-those-whom-it-has-just-reseated) shows only in some runs, and **is still open.**

### Two voters with one name

Two members of `bad_input` are both called `user`, and at the end everybody hangs up at once. View 8 had three seats, and the two
namesakes certified view 9, in which only one of them was left. The log names voters as the new view does, so it gave
`user#2a517206` and plain `user`. The judge, `a_majority_signed`, looks them up in the old view, and takes the first that fits.
So it counted one device twice. The six failures are that one vote, in two rows of each of three logs.

Two of three did sign, and `muster log --verify` accepts all three logs. So the judge is at fault, though the log would be clearer
if it tagged both names. Neither was changed, and this checker did not play the story again.

### The other checker's three runs

At `b31411b` every check held, also with seed 63: a seed fixes the faults, but not their interleaving.
The run at `83165e2` found [the open fault](#a-leader-misses-those-whom-it-has-just-reseated). Nothing between the two commits
was meant to mend it, so take it that the new seed missed it.

Each column is one whole run of a release build, at `nice -10` on a shared 32-core virtual machine. The load was 3 to 21 in the last two.
Nothing ran on several machines, or on a radio. The model that ran them neither wrote nor read the product's code.

| Promise | `b31411b`, seed 63, 35 stories | `83165e2`, seed 62, 35 stories | `d22c1d4`, seed 61, 33 stories |
| --- | --- | --- | --- |
| One view | held: 9,771 | held: 9,532 | held: 9,094 |
| Secrecy | held: 35,178 | held: 34,520 | 1 of 28,255 failed: [a false alarm](#two-false-alarms) |
| Disk | held: 4,381 | held: 4,202 | 13 of 4,039 failed: [a false alarm](#two-false-alarms) |
| Minority | held: 131 | held: 128 | held: 132 |
| Time | held: 25,223. The longest gap was 422 ms | **broken:** 1 of 24,867, a gap of 799 ms in `rough_night` | held: 18,763 |
| The manual's promises | held: 13,804 | held: 13,498 | held: 12,598. New claims then found [more](#the-other-faults) |
| The lab's figures agree, and each judge catches its forgery | held: 72 | held: 72 | held: 72 |

The README now limits promise 1 to those whom a member invited. The judge still holds every peer to it, but no story has a false call.

### A leader misses those whom it has just reseated

Eight are on a channel, with multicast. They split five from three, and three restart: one with its disk, one with an old
disk and one with none. So both sides are frozen, and open side calls. Within 80 ms of the heal the three have seats again,
and everybody hears them but the leader. It plays a few frames of one, and then has a gap of 800 ms. It plays nothing
of the other two until 1.9 and 2.3 s after the heal. Only the first of those counts as a gap, since a pair is judged once it has been heard.

`checks/outside rough_night --seed 62` was then run twelve times at `83165e2`, to count it, and failed in four. In all five
failures the leader from before the split still led; that was so in one of the eight passes. The check saw no stall of its own
at those moments. **It is open,** and the cause is not known.

### The other faults

All were seen at `d22c1d4`, by new claims or by following the field guide as a new user.

| Fault | Now |
| --- | --- |
| An urgent press in a side call was heard, but gave no `urgent` event to anybody | Mended in `d7d6d59`; `slow_dawn` holds |
| The log had nothing of a side call's talk, urgent or not | The same |
| For some seconds after a merge, `muster regroup` on a device that had moved said "Carrying on in a new, regrouped call", with status 0, and did nothing | Mended in `d7d6d59`; `two_calls` holds |
| The manual said that `enrol` always writes `revoked.notices` | The manual was corrected in `e05cc62` |
| `doctor` lists a person once for each shared call, in identical lines | Not mended, as far as is known |

`slow_dawn` is new: three of four are back after a blackout, and one presses urgently. So is `wide_relay`: two of 18 lose only
each other, which the protocol handles differently above 16. Its gaps were 422 to 435 ms in three runs, close to the limit. Holds, two devices
with one card, and a return to a call that nobody can prove are still not checked from outside.

### Two false alarms

- **Reused nonces, in every tapped story.** A multicast's header had gained a byte before the nonce, so the check missed the
  nonce's last byte, which is the one that counts up. It now reads the bytes that `docs/formats.md` gives, by the same rule.
  Those 13 stories were played again with the same program and seed, and no nonce came twice.
- **A listener played 44 frames of a newcomer, where the judge allowed 37.** The judge dates a speaker's seat from its `view` line,
  which waits for the disk; speech does not. The machine's disk was stalling for up to 237 ms, and that line came about 240 ms after
  the first frame. The listener had a seat throughout. The rule was left as it is.

## The runs before those

**At `625e2b7` [every check held](#at-625e2b7).** The run before it follows.

**Commit checked: `f4a171d`. Four promises held, and the promise of time did not.** It was one run of the 33 stories
with seed 52, and 4 of its 75,517 checks failed. The build was optimised, without link-time optimisation. It ran at `nice -10`
on a shared 32-core virtual machine with a load of 23 to 35. Nothing was run on several machines. The model that
ran it wrote none of the product, but had read parts, so the two stories that it added were not written blind.

| Promise | Verdict | Checks |
| --- | --- | --- |
| One view | held | 9,555 |
| Secrecy | held | 28,767 |
| Disk | held | 4,299 |
| Minority | held | 129 |
| Time | **broken** in `relay`, by gaps of 612 to 666 ms. No other story had one over 278 ms | 4 of 19,508 failed |
| The manual's promises: commands, log, votes, progress, regrouping, enrolment, revocation, channels, `up`, ringing, secrets, junk, bad input, packet sizes | held | 13,187 |
| The lab's figures agree, and each judge catches its forgery | held | 72 |

### At `625e2b7`

A second checker ran it once more at `625e2b7`, with seed 53 and a load of 10 to 25 on 32 cores.
All 33 stories were played, and every check held: 9,260 of one view, 28,536 of secrecy, 4,066 of the disk, 131 of the minority
and 18,995 of time. The longest gap was 242 ms, in `relay`. Nothing ran on several machines. The check is much gentler than
[the search](search-on-the-radio.md), which still finds faults.

### Faults that it found

`625e2b7` mended the first, for calls of up to 16, and `59f2e4d` the second. Both were new since `09203b5`, and still there at `b213625`. The load is not the cause: the older program passed beside them.

| Command | Fault | Runs that failed | At `09203b5` |
| --- | --- | --- | --- |
| `checks/outside relay` | Two of four on one segment lose only each other. The gap is 480 to 1,200 ms, while the other pairs' is about 70 | 10 of 12, over four commits | 199 to 220 ms, in three runs |
| `checks/networks relatives` | Four split in two, and all change address. A pair's gap was up to 4.1 s, and is 960 ms at `b213625`. Neither half has a majority, so the story asks more than promise 5 | 8 of 8 | 412 ms, in one run |

`both_move` and `hidden_leader` in `checks/networks` failed too, and passed twice at `b213625`.

The lab played two radio scenarios with real processes, once each, at `379fbc9`. `camp` kept every promise. `radio_split` broke
only that of time, with gaps of up to 1.3 s after its blackout, as the radio dropped 4,565 packets. Two simulated runs
kept it, and dropped about 200 and 330. The cause was not found.

### What was added

- **`earshot`.** Ten talk on one segment, and the tap shows that multicast carries them. A member is dropped, and another expelled,
  without being told. Each keeps running with its keys, reads over 600 multicasts, and plays nothing. A build that was
  altered to keep its key at a removal failed 56 checks of secrecy there. The tap also looks for a reused nonce in the group.
- **`restart_on_the_small_side`.** A side call opens, an open microphone does not reach it, and a press does.

Four claims had outlived the design, and [were changed](changed-tests.md#changed-by-the-reviewer). In a first run, with seed 51,
they failed, and `churn` lost a stopped peer to a SIGHUP, most likely from the shell that had started the check.
Holds and the urgent press were not checked from outside. The figure for the longest pause on the wire counts only unicast,
and now means little.

## Earlier runs

The rest of this entry is about the first release, before calls used multicast. At `e375d1e`, a release build, every promise held
in both runs, each made once with a new seed. One lesser fault was [open](#what-it-found). Its claim had been
weakened when these runs were made, and has since been put back.

| Run | What | Longest gap |
| --- | --- | --- |
| One machine, seed 43 | The 31 stories: all 71,118 checks held | 350 ms, in the storms |
| Four machines, seed 44 | The same people, sites and four outages as below, for 273 views: all 140,635 checks held | 161 ms |

Those two ran the check unchanged, but not by its author, whose own last runs were at `e84bc95`. The product
differs by one fix, to how a thin leader repeats a proposal. The counts and figures below are from those runs.

| Run | What | Longest gap |
| --- | --- | --- |
| One machine, seed 41 | 31 stories in 290 s, at `nice -10` on a shared 32-core virtual machine with a load of 7 to 13 | 200 ms, as a link went over to a relay |
| Four machines, seed 42 | 25 people on one channel and two who ring, for 170 s and 260 views. The 4-core virtual machines were at two sites, with a round trip of 50 ms and 1% loss between them. From outside came a 12 s cut of one host, a power loss of another, a 12 s cut between the sites, and a power loss of all four | 162 ms |

On four machines a start led to a view in 114 ms at the median and 2.4 s at worst, over 119 starts
away from the outages. When the judge was not told of the outages of an earlier run, it raised over
5,000 alarms.

## What is promised, and the result

Counts are single checks: on one machine, then on four.

| Promise | How it is checked | Result |
| --- | --- | --- |
| **One view** | Every `view` line of one call and number is equal, and seats its reporter. A majority of the view before was running, and each log names such a majority as its voters. A frozen call keeps its view for 30 s | held: 10,660; 9,174 |
| **Secrecy** | No listener plays more frames than were spoken while the speaker's view seated it, and a joiner none from before. No audio leaves for the dropped or revoked, or before a ring is answered. The expelled stay out with a new ticket, a new name or an old disk. The muted are never heard, through merges, regroups and blackouts. The wire shows no name, channel, device key or call id | held: 26,050; 65,172 |
| **Disk** | With each sync delayed 0.4 s, each `view` line comes that late; with a full disk, none comes. No older view after a restart, and audio only in a newer one, whatever the disk holds. No link's nonce comes twice. Six blackouts in a row, three with bad disks. On four machines, power losses that drop unsynced writes | held: 5,003; 5,447 |
| **Minority** | Splits of 5/4, 3/3 and others, and a leader that hears nobody. The small side talks on, reports no view and records no leave. The sides merge unaided | held: 143; 231 |
| **Time** | Each undisturbed member reports a view within 2 s of the first who does. No pair that stays has a gap over 500 ms, through merges of calls too | held: 17,247; 57,938 |
| Joins, leaves, drops and returns end within 10 s | Under churn, the leader and others suffer SIGKILL, SIGSTOP, and intact, old, garbled, truncated and missing records. Storms in a call of 20. On four machines, each second, all who have been left alone for 10 s hear each other | held: 243; 1,778 |
| Expulsions and `--ask` go to the people, and can fail | Three of six cannot expel, four can; a denied guest gets status 16 | held: 32 |
| Regrouping | Refused with a quorum; nobody follows unasked; old tickets and latecomers find the successor; two successors become one | held: 16 |
| Enrolment | Four kinds of spreadsheet and a restored key give the same cards; bad rows are named; 6,000 rows take under 10 s; a rerun changes only what changed | held: 93. 6,000 rows took 1.0 s |
| A lost tablet | One notice spreads and expels it with nobody voting. Wiped, it cannot join or ring. A cut-off side is told that it still hears. After a merge it is out, and its tickets bring no guest. The replacement card works | held: 29; 7 |
| Channels, found by multicast DNS alone | Five who start at once after a blackout are one call within 10 s. A team of four splits, both halves regroup and grow, and the heal makes one call of six. Calls meet while a leader dies and the link flaps. Another organisation's channel stays apart | held: 32. The drills took 2.2 s, and 0.1 s from the heal |
| `up` | It opens no channel, joins muted, rejoins after a restart, and stays out of one that was left | held: 12 |
| `ring` | Answered, declined, cancelled, busy, lost, too often, ambiguous, unreachable, unanswered for 45 s, and two who ring each other. A rung call ends after a minute out of touch | held: 27; 8 |
| The log | Each row fits the views and what was done to that peer, so nobody was dropped without cause. No change is missing, and talk adds up. Every real log verifies, and none with a view missing, swapped or cut short, or with one of 300 flipped bits. `--csv` holds no formula | held: 12,429; 8,630 |
| No secret on disk but the card | Homes, logs and output are searched for a ticket's and a card's secrets, raw and encoded | held: 66 |
| Junk changes nothing, and earns no more bytes than it cost | Seven kinds of flood, and a copied knock | held: 18 |
| No packet is over 1,280 bytes | The tap | held: 36 |
| Bad input gets its status and a message | Tickets, cards, notices, rosters, homes, ports, addresses and names | held: 43 |
| The commands do as documented | Signals, `leave`, `call --new`, `join --add`, saved calls, no undocumented exit status | held: 665; 139 |
| The judges can fail | Each objects to a doctored copy of the run's own record | caught: 39; 18 |

The docs' promises about NAT, IPv6, a change of network and `doctor` are left to `checks/networks`,
which uses these judges but was not written blind.

## What it found

| Where | Fault | Now |
| --- | --- | --- |
| `db3d86c` | **A revoked tablet went on hearing those who held its notice.** Two calls of a channel merged, and only the winner knew that a tablet in the other was lost. It was kept out, so it "stayed behind", and the movers went on talking to it in the old call for up to 15 s. Nobody was warned | Fixed in `5be21b5`, whose author also found that it is sent the winner's ticket. That is now cancelled, but [a quick thief can use it](../docs/design/security.md) |
| `db3d86c` | That tablet is never told why it is alone | **Open.** The threat model states it. The tablet is refused by the winner, but to hang up on that word alone would let any card holder end a cut-off peer's call. The refusal would have to carry the signed notice |
| `db3d86c` | The log had no `ended` row after a hang-up in a frozen call | Fixed in `7275518` |
| `dbd4a46` | If two views came together as a device entered another call of its channel, its log began at the second. Its own joining was missing, from the audit too | Fixed in `7275518` |
| `205a3a8` | Junk that began with `0x10` or `0x14` cost a member over half of its frames, with gaps of up to 579 ms. It slept while its socket overflowed | Fixed in `4f6563e` |

**The first run on four machines broke the promise of time** (`dbd4a46`, seed 2), twice: gaps of 1.0
and 0.52 s. Each time the speakers of one host stopped reaching other hosts together, and the missing
frames then arrived late, although a speaker resends none that old. That points to the tunnels
between the machines, but nothing had measured them. The hosts now time each path with empty
datagrams. The next run (`1426d7d`, seed 4) had no stall and no gap over 159 ms. The last had stalls
of up to 156 ms. So the paths do stall, but that they did so for a second is inferred, not shown.

Seen, and within what the docs say:

- A member whose disk is full hears everybody, but from 1.5 s after the next view nobody hears it,
  until there is room. It says so.
- When many start on a channel at once, one of its short-lived calls can seat somebody who has already
  entered another.
- A 30-byte media packet, too short for a frame, left each member for an expelled one 0.3 s after the view.
- A member that moves to another call can hear it for over a second before it says `moved`.
- `call --new` takes a seat in each saved call in order to hang up, so the others see two views.

### Where the check itself was wrong

Each alarm was traced in the record, and the rule changed to fit the docs.
Another model [reviewed some of the changes](changed-tests.md).

| Alarm | The rule now |
| --- | --- |
| A woken member played someone who had gone: the frames had waited in its socket | The span reaches back to the SIGSTOP, and the number of frames is bounded |
| A peer that had moved played members of the old call | The old call counts for 3 s, or 15 s for a speaker who stays behind |
| A peer played members of the next call 1.3 s before it said `moved` | The next call counts for 2 s before that, if the speaker's view of it seats the listener |
| A slow disk played a newcomer before its `view` line | A committed view that seats both will do |
| A seated peer reported no view | Excused for `call --new`, for one that has moved away, and for a channel's seeker that entered another call |
| A member with a full disk fell silent | A full disk is a disturbance. The member must still hear, and say that it is unheard |
| "Audio" went to a revoked tablet | Only packets that can hold a frame count |
| A left-behind tablet did not exit | It must be cut off and hear nobody. But this was the open item above, not a fault of the check, so the first claim was put back beside that one |
| A log showed more talk than `hearing` | 2 s of slack for each life of the speaker |
| A log named a voter `Sam Lee#7b1b…`, or showed a leave that nobody typed | Voters are matched by device; the last in a rung call hangs up unasked |
| A ring was heard 0.00 s after its answer | Hosts' clocks may differ by 0.1 s |
| Ctrl-C 2 ms after launch gave no status | Until the port is open it counts as a kill |
| The home's `format` file was not mode 0600 | It need not be |
| In the last run on four machines one forgery could not be made: the first `hearing` line was empty | It alters every line. The same record was judged again |
| The lab broke `time` in the comparison below | The scenario allowed a frame 30 ms, less than forwarding takes. It allows 60 |
| A join took four times the lab's, 60 ms of it before the port was open | Both clocks start with a running peer, and the launch is given apart |

## Does the lab tell the truth?

A call of 12 on loopback takes eight newcomers, one a second, with everybody talking. Then three of a
call of 20 are killed. The lab plays the same. These are single runs.

| | outside | lab |
| --- | --- | --- |
| On the air p50 / max, ms | 55 / 64 | 27 / 37 |
| Before that, from launch until the port is open, p50, ms | 23 | not counted |
| Longest gap, ms | 55 | 0 |
| Longest gap when 3 of 20 die, ms | 100 | 60 |
| CPU for each frame played, µs | 32.5 | 29.6 |

- **CPU agrees.** Outside it is the scheduler's own count, over the frames in `status`.
- **Time on the air agrees within this check's error.** It dates a first frame by counting back from
  `hearing`, which adds up to 20 ms, and up to 22 ms more where a forwarder holds frames. In a call
  too small for forwarding, at `d5c9470`, it measured 37 ms against the lab's 25. The lab leaves out
  the launch. The check demands only a factor of two plus 50 ms.
- **The lab's gap is the smaller by design.** `hearing` gives the longest wait between two frames. The
  lab counts frames that missed their deadline, so its 0 allows waits of up to 150 ms. With the deaths
  its deadline is 60 ms. The check demands a factor of two plus 80 ms.

## What it cannot see

- **Keys.** It sees that a removed member plays nothing and is sent nothing, not that its secrets
  would fail on a recorded frame. Nor does it see which key is in use, or SFrame's counters, which
  are inside the link's seal. A `view` line stands in for the new key.
- **Signatures.** Who voted is the word of `muster log`.
- **The peers' honesty about hearing.** Frame counts and gaps are their own word, apart from the tap,
  and there is no tap on several machines.
- **A pair's first moments.** Gaps are judged from a `hearing` line 1.25 s or more after either peer
  was started, woken or reconnected.

Not tried at the first release: a full call, which takes 129 processes; calls over 25; thin links; real sound and the page;
a peer or home of another version; packages; physical machines, disks and radios.
