# The journal

Each entry has a problem, the options with their figures, and what failed. It was true when it was
written, and uses [the code's words](../crates/README.md) of that day. The manual says what holds now.
[Bugs](bugs/README.md) have their own index. `python3 checks/journal --write` writes this page from the line under each title.

## Votes, leaders, joins and recovery

| Entry | Status |
| --- | --- |
| [The code against its sources](sources.md) | measured |
| [A vote waits for those who drop out of it](a-vote-waits-for-the-absent.md) | replaced by [whose answers count](whose-answers-count.md) |
| [A bound on every loop](bounded-loops.md) | decided |
| [Closing a call that can never vote again](closing.md) | decided |
| [Who sends an entrant what it lacks](convoys-and-tails.md) | decided |
| [A crowd that vanishes](crowds-that-vanish.md) | decided |
| [Crowds: 512 seats](crowds.md) | decided |
| [Coming in: knocks, downloads and crowds](entry.md) | decided |
| [What a death, a split and a blackout cost](failover.md) | decided |
| [Views that change nothing](idle-views.md) | decided |
| [How the leader is picked and replaced](leader.md) | decided |
| [Ed25519 votes in a large call](listed-votes.md) | decided |
| [Liveness: a hub, or observers](liveness.md) | decided |
| [Proof instead of trust, for those far behind](long-chain.md) | decided |
| [One id, and one clock](one-clock.md) | decided |
| [One download, at once, from the leader](one-download.md) | decided |
| [Owners and strangers](owners.md) | decided |
| [Who is a quorum, when voters may have forgotten](quorum-after-restarts.md) | decided |
| [Room for 1,024 seats](room-for-seats.md) | decided |
| [Seat keys, and how their signatures add up](seat-keys.md) | decided |
| [A hang-up names a stay](stays.md) | decided |
| [What a promise carries back](the-heirs-promises.md) | decided |
| [One identity on two devices](twins.md) | decided |
| [A drop that nobody has timed counts](untimed-drops-count.md) | decided |
| [Counting votes at the entrant, and voting ahead](voting-ahead.md) | decided |
| [Waits for a seat, after the hub](waits-for-a-seat.md) | decided |
| [Whose answers count is settled when the question is put](whose-answers-count.md) | decided |

## Splits, regroups and merges

| Entry | Status |
| --- | --- |
| [What kept people outside after the redesign](unsticking.md) | measured |
| [A merge with no scouts: not built, and what it needs](merging-without-scouts.md) | not in the product |
| [A call has branches, and a merge is a view](merging.md) | decided |
| [One lookout, and one way to show a trail](one-lookout.md) | decided |

## Keys, tickets, and shutting people out

| Entry | Status |
| --- | --- |
| [A review against hostile former members](review.md) | measured |
| [A second try to fork a call, or to hear it without a seat](second-review.md) | measured |
| [Three stated limits of secrecy, looked at again](stated-limits-of-secrecy.md) | open |
| [Side calls, and the fresh press](side-calls.md) | replaced by [a refusal](bugs/minority-admits.md) |
| [No input may abort a peer](hostile-input.md) | decided |
| [Switching keys without pausing audio](key-switch.md) | decided |
| [A key tree, group Diffie-Hellman, or a key wrapped for each member](key-tree.md) | decided |
| [Renewing leaf keys](leaf-keys.md) | decided |
| [Which limits of secrecy break a promise](limits-of-secrecy.md) | decided |
| [Stated limits, and why each stays](limits-that-stay.md) | decided |
| [One answer to whether a device is out](out-is-out.md) | decided |
| [Keeping the expelled and the revoked out of a channel](outcasts.md) | decided |
| [A view says how each member has come](own-tickets.md) | decided |
| [Keys that a speaker draws and hands over](speaker-keys.md) | decided |
| [One book of who may be in a call](the-book.md) | decided |
| [The cause of an expulsion](the-cause-of-an-expulsion.md) | decided |
| [Keeping the past from newcomers, and delay out of pipes](the-past-and-pipes.md) | decided |
| [Tickets through closings](tickets-through-closings.md) | decided |

## Routes, wireless networks and thin links

| Entry | Status |
| --- | --- |
| [The lab's radios, and what the first design does on them](radio-baseline.md) | measured |
| [A backhaul that fills, and the rules that did not cure it](a-full-backhaul.md) | not in the product |
| [A slow site is outrun](a-slow-site.md) | not in the product |
| [Downloads behind a thin backhaul](downloads-by-site.md) | not in the product |
| [Two caps that were found late](two-caps-found-late.md) | not in the product |
| [The way to a site](the-way-to-a-site.md) | replaced by [relays](a-talk-moves-onto-a-relay.md) |
| [A bridge comes back, and a move is one device's fact](a-bridge-comes-back.md) | decided |
| [A cap that was only the processor](a-cap-from-the-processor.md) | decided |
| [The first 200 ms of a cap](a-cap-that-appears.md) | decided |
| [A knock's bytes cross once](a-knock-crosses-once.md) | decided |
| [What a return costs a radio](a-returners-air.md) | decided |
| [A site returns as one](a-site-returns-as-one.md) | decided |
| [A talk moves onto a relay](a-talk-moves-onto-a-relay.md) | decided |
| [An answer names its question](answers-by-number.md) | decided |
| [Bridges: one search, and a camp's multicast repeated](bridges.md) | decided |
| [Several frames to a packet, in place of a shared clock](bundles.md) | decided |
| [A call in two camps, and pairs that lose each other](camps.md) | decided |
| [Who carries a view across a thin link](carriers-across-a-backhaul.md) | decided |
| [Why a full channel stayed full](collapse.md) | decided |
| [Control messages: our own transport, with parity](control-transport.md) | decided |
| [One congestion controller for the device](controller.md) | decided |
| [Crowds: keeping time](crowds-keep-time.md) | decided |
| [Trees as deep as the uplinks need](deep-trees.md) | decided |
| [Gaps on links that have room](gaps-on-wide-links.md) | decided |
| [Gaps after the new media path](gaps.md) | decided |
| [A crowd that is half on one radio](half-on-one-radio.md) | decided |
| [Holes that a person hears, and talkers who were held for nothing](holes-and-holds.md) | decided |
| [A peer that is late, or just back, is not lost](late-is-not-lost.md) | decided |
| [How frames travel](media-topology.md) | decided |
| [Multicast: who hears it, and how a speaker knows](multicast.md) | decided |
| [Paths that drop long packets](narrow-paths.md) | decided |
| [The reds of paths, and what each was](relays-that-lead-nowhere.md) | decided |
| [Stepping speech down](rungs.md) | decided |
| [A way that goes silent](silent-ways.md) | decided |
| [Sites that last](sites.md) | decided |
| [How a change reaches sixty members](spreading.md) | decided |
| [A window for control on thin links](straits.md) | decided |
| [What a change costs on a radio, and why HaLow collapsed](the-cost-of-a-change.md) | decided |
| [Sixty members on 1 Mbit/s uplinks](thin-links.md) | decided |
| [Sending less: what has landed, and what waits](thin-waits.md) | decided |
| [Trees, chosen by what they cost](trees-by-cost.md) | decided |
| [What pairs cost](what-pairs-cost.md) | decided |

## Addresses, discovery and hosts

| Entry | Status |
| --- | --- |
| [A carrier is one more address](carriers.md) | decided |
| [Finding each other](finding-each-other.md) | decided |
| [What the network can do for a thin link](help-from-the-network.md) | decided |
| [Introductions](introductions.md) | decided |
| [Where UDP is blocked](over-tcp.md) | decided |
| [A portable host beside Linux's own](portable-host.md) | decided |
| [The socket on real networks](the-socket.md) | decided |

## Speed and figures

| Entry | Status |
| --- | --- |
| [The radio design against the release](against-the-release.md) | measured |
| [What a device costs at rest](at-rest.md) | measured |
| [The baseline](baseline.md) | measured |
| [What the fixes have cost](cost-of-the-fixes.md) | measured |
| [Earlier figures](earlier-figures.md) | measured |
| [The eighth release's figures](eighth-release-figures.md) | measured |
| [Figures from before the eighth release](figures-before-the-eighth-release.md) | measured |
| [The fleet, after the redesigns](fourth-release-fleet.md) | measured |
| [Every timed run of the changing calls](on-the-air.md) | measured |
| [Real machines, and the fleet](real-machines.md) | measured |
| [The rivals on one channel](rivals-on-the-air.md) | measured |
| [The second release's figures](second-release-figures.md) | measured |
| [The faster heal, measured](the-faster-heal-measured.md) | measured |
| [Six batches of changes, compared together](the-last-batch.md) | measured |
| [What the slowest 1% of joins wait for](the-slowest-joins.md) | measured |
| [Where the time goes](where-the-time-goes.md) | measured |
| [The program's code in huge pages](huge-pages.md) | not in the product |
| [Sixty who all talk, on eight cores](a-busy-processor.md) | decided |
| [What a crowd's leader computes](a-crowds-leader.md) | decided |
| [A late device sends less, and its newest frames first](a-late-device-sends-less.md) | decided |
| [Checking each signature once](a-quicker-lab.md) | decided |
| [A side returns in one view](a-side-returns-in-one-view.md) | decided |
| [Fewer packets from a talker that is short of processor time](a-starved-talker.md) | decided |
| [Each signature is checked once](checked-once.md) | decided |
| [What a wake costs](cold-wakes.md) | decided |
| [Counting a heal](counting-a-heal.md) | decided |
| [Glances in place of surveys](glances.md) | decided |
| [Memory and work under churn](memory-under-churn.md) | decided |
| [One late member is no queue](one-late-member.md) | decided |
| [Voice passes through a peer at rest](resting.md) | decided |
| [Two slow commands](slow-commands.md) | decided |
| [The processor time of a view](the-cost-of-a-view.md) | decided |
| [Voice and the vote on a starved processor](voice-and-the-vote.md) | decided |
| [Waking on the player's beat](wakes-on-the-beat.md) | decided |
| [How often to wake](wakes.md) | decided |
| [What the voice layer sends at a heal](what-voice-sends-at-a-heal.md) | decided |

## Sound

| Entry | Status |
| --- | --- |
| [The jitter buffer](jitter-buffer.md) | decided |
| [A source that runs late counts as holding sound back](late-sources.md) | decided |
| [The source says whether it is a message](messages-and-live-sound.md) | decided |
| [The wait for a lost frame's copy](the-wait-for-a-copy.md) | decided |
| [A steady tone goes in Opus's music mode](tones.md) | decided |
| [The codec, and the way to the sound card](voice-codec.md) | decided |

## Alerts, texts and orders

| Entry | Status |
| --- | --- |
| [A seat changes its stay in place](a-stay-changes-in-place.md) | decided |
| [The board keeps alerts as facts, and they go first](alerts-on-the-board.md) | decided |
| [A count is of people, and not of heads](counting-by-name.md) | decided |
| [An order's end is for good, and takes no room](ends-for-good.md) | decided |
| [Finishing orders and the board](finishing-orders.md) | decided |
| [Notes along a chain](notes-along-a-chain.md) | decided |
| [One signed, acknowledged message](notes.md) | decided |
| [Orders to everybody](orders.md) | decided |
| [The rules of a stay](rules-of-a-stay.md) | decided |
| [Every team on one board](the-board.md) | decided |
| [The pace of notes](the-pace-of-notes.md) | decided |
| [Who had a seat when a text was written](who-had-a-seat.md) | decided |

## Cards, channels and ringing

| Entry | Status |
| --- | --- |
| [A new notice overtakes the old ones](a-revocation-overtakes.md) | decided |
| [Changes get where they are needed, for a fortnight](changes-get-there.md) | decided |
| [How a standing channel gets its one call](channels.md) | decided |
| [Deputies change the plan in the field](deputies.md) | decided |
| [Enrolment and revocation](enrolment.md) | decided |
| [A device on many channels](many-channels.md) | decided |
| [Ringing one person, with no directory](ringing.md) | decided |
| [Rosters that read two ways](rosters-that-read-two-ways.md) | decided |
| [What a period did ends with it](what-a-period-did.md) | decided |

## The page, the terminal and the commands

| Entry | Status |
| --- | --- |
| [Cards, shifts and pedals on the page](no-terminal.md) | decided |
| [One answer to "who hears me, and who is missing?"](one-answer-to-who-hears.md) | decided |
| [The page and the terminal](page.md) | decided |
| [A tap counts for what it was aimed at](taps.md) | decided |
| [The button's channel outlasts a restart](the-desk-after-a-restart.md) | decided |
| [A dispatcher's mixer, and one press on several channels](the-mixer.md) | decided |
| [The page on a small screen](the-page-on-a-small-screen.md) | decided |
| [The radio check](the-radio-check.md) | decided |
| [The urgent press](the-urgent-press.md) | decided |
| [Making the screens true](true-screens.md) | decided |
| [The page's types are generated](types-of-the-page.md) | decided |
| [What a screen hides, loses or confuses](what-a-screen-hides.md) | decided |

## Gateways, recorders, handsets and pedals

| Entry | Status |
| --- | --- |
| [A gateway that keys a radio](gateway.md) | decided |
| [A phone as a handset](handsets.md) | decided |
| [A gateway sends only while there is sound](squelch.md) | decided |
| [Recorders and gateways follow a person](unattended.md) | decided |

## The log and the ICS 309

| Entry | Status |
| --- | --- |
| [What outlasts the log's files](log-keeps-what-matters.md) | decided |
| [The log holds facts, each once](log-of-facts.md) | decided |
| [What the log stores](log.md) | decided |
| [A file for each transmission, and the form made of several logs](recordings.md) | decided |

## Disks and upgrades

| Entry | Status |
| --- | --- |
| [Damage to saved files](damage.md) | decided |
| [What is on disk](disk.md) | decided |
| [What a device keeps of a call that has ended](ended-calls.md) | decided |
| [One way to save, answer and stop](one-way-to-save.md) | decided |
| [Opening what 0.2.0 and 0.3.0 saved](second-upgrade.md) | decided |
| [Opening what the first release saved](upgrade.md) | decided |
| [Meeting another version](versions.md) | decided |

## The lab, the checks and the manual

| Entry | Status |
| --- | --- |
| [A newcomer's walk](a-newcomers-walk.md) | measured |
| [Bugs that the checks found, and why they were missed](bugs.md) | measured |
| [The tests that changed with the rule of periods](changed-tests-of-the-plan.md) | measured |
| [Tests and checks that were made more lenient](changed-tests.md) | measured |
| [Checks that failed by chance](checks-that-fail-by-chance.md) | measured |
| [Checks that could hide a fault](checks-that-hid-faults.md) | measured |
| [The last checks of 0.8.0](eighth-release-checks.md) | measured |
| [The search of 0.8.0](eighth-release-search.md) | measured |
| [Walking through a deployment as a new user](first-walk.md) | measured |
| [The fault search after the redesigns](fourth-release-search.md) | measured |
| [Judging the faster heal](judging-the-faster-heal.md) | measured |
| [The search and the checks after the first fixes of 0.9.0](ninth-release-search.md) | measured |
| [The promises, checked from outside](promise-check.md) | measured |
| [Races that a slow disk and a lagging page showed](races-found-by-lag.md) | measured |
| [The search after the faster heal](search-after-the-faster-heal.md) | measured |
| [What the fault search found in keys and leaders](search-keys-and-leaders.md) | measured |
| [The fault search, on the design for radios](search-on-the-radio.md) | measured |
| [What the search found in regrouping, merging and returning](search-regrouping.md) | measured |
| [The search of 0.7.0](seventh-release-search.md) | measured |
| [The search's stalls and gaps](stalls.md) | measured |
| [Who stays stuck with guests and revocations](stuck-with-guests.md) | measured |
| [What a tester found in orders, deputies and the board](testers-of-orders-and-deputies.md) | measured |
| [What a tester found in 0.8.0](testers-of-the-eighth-release.md) | measured |
| [What testers found in the faster heal, and the fixes beside it](testers-of-the-faster-heal.md) | measured |
| [What testers left open in 0.5.0](testers-of-the-fifth-release.md) | measured |
| [What testers found in 0.8.0, and in the fixes of 0.9.0](testers-of-the-ninth-release.md) | measured |
| [What testers left open in 0.7.0](testers-of-the-seventh-release.md) | measured |
| [What testers left open in 0.6.0](testers-of-the-sixth-release.md) | measured |
| [The fault search after the fixes](third-release-search.md) | measured |
| [Why `progress` broke, by cause](why-progress-broke.md) | measured |
| [Pinned seeds that changes of timing have dealt again](pinned-seeds.md) | open |
| [The alarms of safety that earlier searches had left](alarms-of-secrecy-left-untraced.md) | partly fixed |
| [The README's commands on a bare machine](a-bare-machine.md) | decided |
| [A real peer explains itself](a-peer-explains-itself.md) | decided |
| [Channels and former members in the lab](channels-in-the-lab.md) | decided |
| [Charging for computing in the simulator](charging-for-computing.md) | decided |
| [CI in lanes](ci-in-lanes.md) | decided |
| [Comparing two builds](comparing-builds.md) | decided |
| [Fixes that were taken back, and restored](fixes-that-were-taken-back.md) | decided |
| [Merging four redesigns at once](four-redesigns-at-once.md) | decided |
| [Half the manual](half-the-manual.md) | decided |
| [Faults on real processes, without root](lab-with-real-processes.md) | decided |
| [The search plays orders among deputies](orders-among-deputies.md) | decided |
| [The simulator and the fault search](simulator-and-search.md) | decided |
| [How often the lab's tests fail by chance](tests-on-fresh-seeds.md) | decided |
| [The field's words, in the code](the-fields-words.md) | decided |
| [The session in the simulator](the-session-in-the-simulator.md) | decided |
| [Where the manual promised less than the brief, or two things at once](where-the-manual-fell-short.md) | decided |

## Code that was not taken

Each is against the code of its day: [a-bridge-comes-back](a-bridge-comes-back.patch), [a-false-cap-at-the-only-bridge](a-false-cap-at-the-only-bridge.patch), [a-full-backhaul](a-full-backhaul.patch), [a-returners-air](a-returners-air.patch), [a-site-that-answers](a-site-that-answers.patch), [acks-ride](acks-ride.patch), [always-bundles](always-bundles.patch), [borrow-next-door](borrow-next-door.patch), [disk-proves-no-stay](disk-proves-no-stay.patch), [downloads-by-site](downloads-by-site.patch), [flooded-backhaul](flooded-backhaul.patch), [huge-pages](huge-pages.patch), [inherited-ticket](inherited-ticket.patch), [judging-the-faster-heal](judging-the-faster-heal.patch), [keys-at-the-heal](keys-at-the-heal.patch), [lasting-survey](lasting-survey.patch), [late-proposals](late-proposals.patch), [log-of-the-heal](log-of-the-heal.patch), [making-way](making-way.patch), [merging-with-less](merging-with-less.patch), [mute-after-a-queue](mute-after-a-queue.patch), [notes-always-slow](notes-always-slow.patch), [outgrown-delays](outgrown-delays.patch), [policer-by-pulses](policer-by-pulses.patch), [races-found-by-lag](races-found-by-lag.patch), [regroup-always-founds](regroup-always-founds.patch), [signs-of-a-queue](signs-of-a-queue.patch), [slow-site](slow-site.patch), [slower-growth](slower-growth.patch), [speak-before-the-tasks](speak-before-the-tasks.patch), [spin-between-branches](spin-between-branches.patch), [stale-way](stale-way.patch), [the-slowest-joins-tests](the-slowest-joins-tests.patch), [the-wait-for-a-copy](the-wait-for-a-copy.patch), [thin](thin.patch), [trains-under-way](trains-under-way.patch), [what-pairs-cost](what-pairs-cost.patch), [who-had-a-seat](who-had-a-seat.patch).
