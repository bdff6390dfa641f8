# Bugs

One file for each bug, or kind of bug, since the second release, `8284b24`. It says who found it, how it
showed, its cause, the fix, the test and the cost. [bugs.md](../bugs.md) has the earlier ones, and the manual
has the [known issues](../../docs/reference/known-issues.md). The reviews, trials and testers that these files name were all models,
and the areas and statuses are model-labelled. Nothing here was found in the field. `python3 checks/journal --write` writes this page from the line under each title.

## Votes, leaders, joins and recovery

| Entry | Status |
| --- | --- |
| [One deaf member has the rest depose their leader for good](deaf-member-keeps-views-coming.md) | open |
| [Yeses who hung up and rejoined forgot the noes](rejoining-forgot-the-noes.md) | partly fixed |
| [A returner made everybody await those who had dropped out with it](returner-awaited-the-long-dead.md) | partly fixed |
| [A shift that hung up in the order in which it came froze the call](shift-hangs-up-in-order.md) | partly fixed |
| [A regroup or a merge made fewer yeses do, or lost them](a-move-made-fewer-yeses-do.md) | fixed |
| [A replayed knock holds a view](a-replayed-knock-holds-a-view.md) | fixed |
| [A pause passed for a queue, and a seat took 11 s](adopter-waited-for-its-seat.md) | fixed |
| [A member's memory grew with every cancel](ages-of-cancels-were-never-forgotten.md) | fixed |
| [Another life of a member's device held a call up](another-life-holds-a-call-up.md) | fixed |
| [A disk that could not save founded a call, or froze one](bad-disk-founds-a-call.md) | fixed |
| [A ballot backed off while answers were still coming](ballot-backs-off-while-answered.md) | fixed |
| [A call with a bridge froze after a restart](bridge-and-no-quorum.md) | fixed |
| [Signers who merged back never beat again](closed-for-good.md) | fixed |
| [Three closings that everybody could sign, and that led nowhere](closings-that-never-ended.md) | fixed |
| [A crash during a closing froze the call](crash-in-a-closing.md) | fixed |
| [A device said yes for a person who never had](device-said-yes-for-the-silent.md) | fixed |
| [A takeover never ended](endless-takeover.md) | fixed |
| [Fifty members began a takeover at once](everybody-campaigns.md) | fixed |
| [A vote to expel vanished, or stuck with enough yeses](expulsions-forgotten.md) | fixed |
| [A newcomer asked other newcomers for the chain](fetch-from-knockers.md) | fixed |
| [A laggard asked only newcomers for the view that seated it](fetch-from-the-wrong-peer.md) | fixed |
| [A first phase waited for a dead member, though it had its quorum](first-phase-waits-for-the-dead.md) | fixed |
| [A call flapped between Live and CutOff twice a second](flapping-after-a-heal.md) | fixed |
| [A member with a full disk lost its audio when its call moved](full-disk-cannot-move.md) | fixed |
| [Beside a full disk, whoever hung up could not come back](full-disk-holds-a-leave.md) | fixed |
| [One full disk in a call of three kept every newcomer out](full-disk-keeps-newcomers-out.md) | fixed |
| [A healthy call froze itself by seating returners whose disks were full](full-disk-returns-and-freezes.md) | fixed |
| [A member whose disk filled up went on showing its last saved list](full-disk-stale-list.md) | fixed |
| [A seat that could not vote counted toward the quorum](full-disk-wedges-a-call.md) | fixed |
| [A seat that would never vote again was kept, because its device was heard](heard-but-gone.md) | fixed |
| [A member whose disk hung never got through a merge](hung-disk-in-a-merge.md) | fixed |
| [A device hung up by itself, after its person had asked to come back](hung-up-after-asking-back.md) | fixed |
| [A join during a leave left a seat that was deaf](join-during-a-leave.md) | fixed |
| [The chain was lost because its keepers were once out of range](keepers-out-of-range.md) | fixed |
| [The only member whom all could reach was the last to found](last-founder-waits.md) | fixed |
| [A leaver on an old disk took itself for the last member](last-member-by-an-old-disk.md) | fixed |
| [A leader that heard only in bursts kept its place, and joins waited](leader-that-hears-in-bursts.md) | fixed |
| [Leaders made way for each other, and nobody was seated](leaders-made-way-in-a-chain.md) | fixed |
| [A leave was pursued for 2.5 s after its person had asked again](leave-pursued-after-asking-again.md) | fixed |
| [Somebody who was cut off was live for an instant, when given a ticket](live-for-an-instant.md) | fixed |
| [A vote that was lost carried in a regroup](lost-vote-carried-in-a-regroup.md) | fixed |
| [A minority took people in](minority-admits.md) | fixed |
| [A member lacked a view for three seconds, beside the newcomer whom it had seated](newcomer-beside-a-laggard.md) | fixed |
| [A newcomer who had waited for a vote gave up at a short outage](newcomer-gives-up-at-an-outage.md) | fixed |
| [Newcomers who died while joining froze a healthy call](newcomers-freeze-a-call.md) | fixed |
| [In a rush of joins, newcomers with a good ticket gave up](newcomers-give-up-in-a-rush.md) | fixed |
| [A signer forgot the roll that was finished](overtaken-roll.md) | fixed |
| [The question about a newcomer who had gone opened again for ever](question-that-never-closed.md) | fixed |
| [Members disagreed on whether a question had ended](questions-with-no-one-end.md) | fixed |
| [A recovery forgot who had said no to the last question](recovery-forgot-the-last-noes.md) | fixed |
| [Asking again and again kept a leaver from its seat in a frozen call](rejoin-put-off.md) | fixed |
| [A peer that took back a hang-up could spin for ever](rejoiner-signed-for-ever.md) | fixed |
| [One restart made a vote wait for the long dead](restart-awaited-the-long-dead.md) | fixed |
| [Restarts and outages decided votes](restarts-and-outages-decided-votes.md) | fixed |
| [Somebody who heard the leader only through a third waited to rejoin](returner-deaf-to-the-leader.md) | fixed |
| [Somebody who hung up and asked again threw away a seat that the call counted on](returner-threw-its-seat-away.md) | fixed |
| [Three returners expelled with three yeses of six](returners-did-not-await-the-dropped.md) | fixed |
| [A founder sent its second roll to each signer](roll-to-each-signer.md) | fixed |
| [The end of one call hung up a saved one](saved-call-hung-up-unasked.md) | fixed |
| [A mover was given a new seat three times a second, and never its key](seated-without-end.md) | fixed |
| [A late signer took its own request for a twin](signer-as-its-own-twin.md) | fixed |
| [Signers who restarted before the end froze the successor](signers-who-never-heard.md) | fixed |
| [A site asked its own members for the views that it had missed](site-asks-its-own-for-views.md) | fixed |
| [A split call of two closed on both sides](split-pair-closes-twice.md) | fixed |
| [A crowd's newcomers knocked at every referral, however stale](stale-referrals-drew-knocks.md) | fixed |
| [A member was dropped just after the leader had restarted](stand-in-took-back-the-hubs-word.md) | fixed |
| [A member's leave never reached the leader, after a takeover that nobody joined](takeover-that-nobody-joins.md) | fixed |
| [A full disk in a call of two kept everybody else out](third-beside-a-full-disk.md) | fixed |
| [Three yeses of six expelled after a regroup](three-of-six-after-a-regroup.md) | fixed |
| [A tie-breaker went to the wrong member](tie-breaker-astray.md) | fixed |
| [One card on two tablets forked an evenly split call](twins-break-ties.md) | fixed |
| [After a restart, a confirmed no counted as the deciding yes](two-answers-from-one-person.md) | fixed |
| [After a blackout, two newcomers take each other for their hosts](two-newcomers-doubt-each-other.md) | fixed |
| [Two yeses of five expelled, just after two others were dropped](two-of-five-after-a-drop.md) | fixed |
| [A newcomer who tried again could not be voted on for 10 s](two-votes-on-one-newcomer.md) | fixed |
| [A vote was lost while somebody whose yes would carry it was away](vote-did-not-wait-for-the-undecided.md) | fixed |
| [Votes that ended otherwise than their people had decided](votes-that-ended-wrongly.md) | fixed |
| [Two ways in which too few still expelled](votes-that-still-shrink.md) | fixed |
| [An entrant waited 3 s for a Welcome that all had erased](waiting-for-an-erased-welcome.md) | fixed |

## Splits, regroups and merges

| Entry | Status |
| --- | --- |
| [A line of six stays in two calls](a-line-stays-apart.md) | open |
| [A returner has missed a closing, and then a merge](closings-and-then-a-merge.md) | open |
| [An open ticket leads nowhere once its giver has gone](good-ticket-leads-nowhere.md) | open |
| [A guest, a walker, a recorder and a spare are left out](left-out-in-reach.md) | open |
| [Not changed: a regrouper beside a relative that has cancelled its tickets needs a new one](regrouper-needs-a-ticket.md) | open |
| [Three calls that merge at once could leave somebody out](three-calls-merge-at-once.md) | partly fixed |
| [A few decided for all at a merge](a-few-decided-for-all-at-a-merge.md) | fixed |
| [A follower of a regroup could count twice](a-follower-counted-twice.md) | fixed |
| [A line of six stayed in two calls](a-line-stayed-in-two-calls.md) | fixed |
| [Restarts erased an answer, or the noes that held a vote back](a-question-had-no-identity.md) | fixed |
| [A regroup reopened a vote that the rest had voted down](a-regroup-reopened-a-lost-vote.md) | fixed |
| [A regroup in the wrong instant ended the peer](abort-on-regroup.md) | fixed |
| [A frozen call and its successor were told that the other was out of reach](apart-though-in-reach.md) | fixed |
| [A merge was declined for a vote that had been lost before it](bar-declined-unasked.md) | fixed |
| [A question that failed in a call of two declined a merge for ten minutes](call-of-two-declined-later-merges.md) | fixed |
| [A closing ended a crossing whose seat was on the way](closing-ended-a-crossing.md) | fixed |
| [A member moved to a call for which its own had not voted](early-vouchers-passed-for-a-vote.md) | fixed |
| [A false successor bore an id that its follower once knew](false-successor-with-a-known-id.md) | fixed |
| [A successor gave way to a liar, without end](gave-way-to-a-liar.md) | fixed |
| [A guide who regrouped took others along by an old vote](guide-led-by-an-old-vote.md) | fixed |
| [After a closing, a merge could not tell which came first: a hang-up, or a seat](hang-ups-across-a-closing-and-a-merge.md) | fixed |
| [Open: a speaker is silent while its verdict is put to the people again](lab-second-vote.md) | fixed |
| [A large frozen side learnt late of somebody who was kept out](large-side-told-late.md) | fixed |
| [A fellow member's lead displaced the ticket that a person had given](lead-displaced-a-ticket.md) | fixed |
| [A member was led back to a closed call, and lost their Regroup](led-back-to-a-closed-call.md) | fixed |
| [A newcomer was led to and fro between two calls of one member](led-from-a-call-to-its-trial.md) | fixed |
| [Who hung up just before a blackout was left outside the successor](left-before-a-blackout.md) | fixed |
| [Three ways to be left outside a call that worked](left-outside-for-good.md) | fixed |
| [A ticket from the loser of a merge led nowhere](losers-ticket.md) | fixed |
| [A brief heal made a parting permanent](merge-cut-short.md) | fixed |
| [Two ways for a merge to leave one member behind](merge-leaves-one-behind.md) | fixed |
| [Three more ways for a few to decide for the rest at a merge](more-ways-for-a-few-to-decide.md) | fixed |
| [A guest was left out of a merge, though its guide had vouched for it again](mover-kept-a-closed-voucher.md) | fixed |
| [A newcomer could be left behind by the regrouper who had just seated it](newcomer-left-behind-by-a-merge.md) | fixed |
| [Where nobody had a chain, no act was quick](no-chain-one-act.md) | fixed |
| [In a large frozen call the offer of a successor came and went](offer-comes-and-goes.md) | fixed |
| [A Regroup failed every time, if the call on offer had cancelled its tickets](offer-that-turns-away.md) | fixed |
| [A Regroup failed every time, for somebody who had been expelled unseen](offer-to-the-expelled.md) | fixed |
| [Those who had hung up in a frozen call could not come back with an old ticket](old-ticket-after-a-hang-up.md) | fixed |
| [Merges that rested too long, or not at all](one-rebuff-for-all.md) | fixed |
| [Two calls stayed apart if one found only a member whom it barred](only-the-barred-is-found.md) | fixed |
| [Open: a ticket's holder is not told when only a dropped member answers](only-the-dropped-answers.md) | fixed |
| [A newcomer who was led away from a frozen call opened another beside it](opened-after-being-led-away.md) | fixed |
| [A second call opened beside a frozen one whose member was knocking](opened-beside-a-knocker.md) | fixed |
| [A call's own cancel stranded its newcomer at a merge](own-cancel-stranded-a-newcomer.md) | fixed |
| [A Regroup that followed a frozen call was spent on it](regroup-follows-a-frozen-call.md) | fixed |
| [A Regroup followed an offer before the person was shown it](regroup-outran-its-offer.md) | fixed |
| [Regroup was refused after a hang-up and a ticket that led nowhere](regroup-refused-at-a-dead-door.md) | fixed |
| [Somebody who opened a call while asking at another froze that one](regrouper-left-a-request-behind.md) | fixed |
| [Two live successors stayed apart, and nobody was told](relatives-of-strangers.md) | fixed |
| [Returners were told that a live call was cut off, or not there](returners-told-of-a-frozen-call.md) | fixed |
| [A scout set out just after its quorum had gone](scout-without-a-quorum.md) | fixed |
| [A frozen successor never found the sibling that knocked at it](sibling-knocked-in-vain.md) | fixed |
| [A peer spins between two branches](spin-between-branches.md) | fixed |
| [An old Regroup started a call, after the person's own call had come back](stale-regroup.md) | fixed |
| [A straggler waited 15 s at a successor that was closed](stale-trail.md) | fixed |
| [A successor ignored its original, and a ticket for it](strangers-who-can-prove-it.md) | fixed |
| [Three ways to stay frozen with everybody in reach](three-votes-that-stalled.md) | fixed |
| [A ticket for a frozen successor left its holder with no call to act on](ticket-hidden-behind-a-saved-call.md) | fixed |
| [A good ticket did nothing if its issuer had hung up](ticket-of-a-leaver-swallowed.md) | fixed |
| [A ticket that led to a call that the device had already went wrong in three ways](ticket-that-leads-to-a-held-call.md) | fixed |
| [Somebody who is left out was told late](told-late.md) | fixed |
| [A trail was too long to send, too short to follow, or gone](trail-too-long-or-too-short.md) | fixed |
| [A member who was following an offer passed for a newcomer](trial-passed-for-a-newcomer.md) | fixed |
| [A branch that a device was only trying answered at the gate of its own](tried-branch-answered-for-its-person.md) | fixed |
| [Two merges that nothing could finish](view-of-a-failed-trial.md) | fixed |
| [A vote to move outlived its voters, and held up a merge](vote-to-move-outlives-its-voters.md) | fixed |
| [Ways out of a frozen call led nowhere](ways-out-that-led-nowhere.md) | fixed |
| [A merge could not tell a majority's bar from that of a few](whose-bar-binds-at-a-merge.md) | fixed |

## Keys, tickets, and shutting people out

| Entry | Status |
| --- | --- |
| [Guests are not told of a leaver who is excluded after a recovery](guests-are-not-told-of-a-leaver.md) | open |
| [A lapsed walk-in hears for a moment](lapsed-walk-in-hears-a-moment.md) | open |
| [A guest who comes late lets the excluded back in](late-guest-lets-the-excluded-in.md) | open |
| [Two deputies apart leave somebody on no channel](two-deputies-leave-somebody-on-no-channel.md) | open |
| [Old disks close a call with a device that they had expelled](bar-lost-with-old-disks.md) | partly fixed |
| [Guests who were left alone let the excluded back in](guests-alone-let-the-excluded-in.md) | partly fixed |
| [Half of a call fetched the rest past their own bar](half-fetched-the-rest-past-a-bar.md) | partly fixed |
| [`call --ask` printed a ticket that let anybody in](ask-dropped-after-a-crash.md) | fixed |
| [Four ways to lift a bar that nobody had decided to lift](bars-lifted-too-easily.md) | fixed |
| [A new call or a merge undid an expulsion](bars-lost-by-founders.md) | fixed |
| [`invite --cancel` printed the old ticket, and cancelled nothing](cancel-confirmed-in-vain.md) | fixed |
| [A cancel missed a ticket that the same device had given out](cancel-missed-a-given-ticket.md) | fixed |
| [A cancel spared somebody who had hung up just after a regroup](cancel-spared-a-leaver.md) | fixed |
| [A cancelled ticket admitted again after two restarts](cancelled-tickets-forgotten.md) | fixed |
| [Cancelled tickets slipped through a merge in three more ways](cancels-slipped-through-a-merge.md) | fixed |
| [Claiming a member's incarnation kept it out](claimed-incarnation.md) | fixed |
| [A dropped member heard a seated speaker without limit](dropped-member-hears-on.md) | fixed |
| [From the eighth regroup on, a fresh ticket was refused](eighth-regroup.md) | fixed |
| [A thief's promise of a seat kept people out, and refused their Regroup](empty-promises.md) | fixed |
| [A branch that had ended came back with its old key](ended-branch-kept-its-key.md) | fixed |
| [Whom a deputy had excluded heard the guests](excluded-hears-the-guests.md) | fixed |
| [One person, or a minority, expelled somebody by way of a regroup](expelled-by-a-minority.md) | fixed |
| [The expelled invited a listener](expelled-invited-a-listener.md) | fixed |
| [One who was expelled while away was never told, once the call had closed](expelled-not-told-after-a-closing.md) | fixed |
| [One expulsion stood in two successors](expulsion-in-two-successors.md) | fixed |
| [Expulsions that silently never happened](expulsions-at-the-limits.md) | fixed |
| [One false answer kept a member out for good](false-basis.md) | fixed |
| [One false chain stalled a peer for two seconds](false-chain.md) | fixed |
| [A forged summons, or a companion's false key, cost time](false-words-in-a-heal-cost-time.md) | fixed |
| [A hang-up, a merge or a restart forgot whom to keep out](forgotten-with-the-record.md) | fixed |
| [Frames that waited for a key reached a device that was barred meanwhile](frames-waited-past-a-bar.md) | fixed |
| [A ticket from after a revocation was cancelled too](fresh-ticket-cancelled-again.md) | fixed |
| [A channel's gate sent back more than it was sent](gate-amplifies.md) | fixed |
| [A good ticket was refused while its issuer stalled](good-ticket-called-unproven.md) | fixed |
| [A guest shut out another guest, by bars whose dates it had lost](guest-judged-by-undated-bars.md) | fixed |
| [A guest kept a tip that had been withdrawn](guest-keeps-a-withdrawn-tip.md) | fixed |
| [Guests knew only of the revoked devices that their call listed](guests-knew-only-of-listed-devices.md) | fixed |
| [The expelled's guests heard, once their line was broken](guests-line-was-lost.md) | fixed |
| [A guest's junk displaced what was under way](guests-rolls.md) | fixed |
| [A former member's link steered the whole device](guests-steer-links.md) | fixed |
| [A guest's new ticket was weighed too early, or not at all](guests-ticket-weighed-at-the-wrong-time.md) | fixed |
| [A peer closed a past list, and was heard by people whom it did not show](heard-from-a-past-list.md) | fixed |
| [A ticket named its issuer by the start of its key](issuer-mark.md) | fixed |
| [Junk cost a handshake for each gate](junk-knocks.md) | fixed |
| [An earlier refusal lifted a later bar](late-pardon.md) | fixed |
| [Somebody who had hung up came back on a cancelled ticket](leaver-listed-as-dropped.md) | fixed |
| [A leaver returned on a cancelled ticket after its only witness had restarted](leaver-returned-after-a-witness-restarted.md) | fixed |
| [A call that a person had left gained a listener who had been dropped before](left-call-regains-a-companion.md) | fixed |
| [A newcomer heard what had waited in a gateway's named pipe](leftovers-in-a-named-pipe.md) | fixed |
| [A link went on repeating a text to somebody who had been expelled](link-repeated-a-text-to-the-expelled.md) | fixed |
| [`--mic FIFO` played a newcomer all that was said before it joined](live-sound-as-a-file.md) | fixed |
| [Somebody who had regrouped alone was never told that they were expelled](lone-regrouper-was-not-told-of-its-expulsion.md) | fixed |
| [Revoking a deputy let its lost devices back in](lost-device-returns-with-its-deputy.md) | fixed |
| [A lost tablet's guest heard those who held its notice](lost-tablets-guest-heard-those-who-knew.md) | fixed |
| [Microphones that opened, stayed open or stayed shut unasked](microphone-left-open.md) | fixed |
| [Three more ways to be heard unasked](microphone-opened-three-more-ways.md) | fixed |
| [The multicast key in use was pushed out](multicast-key-evicted.md) | fixed |
| [Old notices held up a new one for minutes](old-notices-hold-up-a-new-one.md) | fixed |
| [The 513th bar lifted the first](oldest-bar-forgotten.md) | fixed |
| [A member that learnt of its own revocation froze a small call](own-notice-froze-a-call.md) | fixed |
| [After a recovery, a card holder lifts its own tip](recovery-lifts-a-tip.md) | fixed |
| [A regroup cancelled a ticket from after a revocation](regroup-cancelled-a-fresh-ticket.md) | fixed |
| [A regrouper missed a revocation](regrouper-missed-a-revocation.md) | fixed |
| [A thief's word was taken for an ancestor that the charter no longer listed](remote-ancestor-on-trust.md) | fixed |
| [Revoked, barred and voted-out devices still had a say](removed-keep-a-say.md) | fixed |
| [A restart counted as a press](restart-counted-as-a-press.md) | fixed |
| [A crash took a scout's microphone into the other call](restart-in-a-relative.md) | fixed |
| [A call that its members had left seated somebody whom they barred, and they talked on there](retired-call-seats-the-barred.md) | fixed |
| [A revocation was told once, and only about somebody who had a seat](revocation-told-once.md) | fixed |
| [A revoked device invited a listener of its own](revoked-device-invites-a-listener.md) | fixed |
| [A revoked device played frames after their speaker's warning](revoked-device-played-its-backlog.md) | fixed |
| [Guests talked on to their revoked host, beside somebody who held the notice](revoked-host-kept-its-guests.md) | fixed |
| [A new ticket did nothing for a seated guest, until a restart made any ticket do](seated-guest-and-a-new-ticket.md) | fixed |
| [A second deputy's old assignment gets past guests who are alone](second-assignment-gets-past-guests.md) | fixed |
| [A second expulsion cleared the expelled's guest](second-expulsion-cleared-a-guest.md) | fixed |
| [A member without the key kept old secrets without limit](secrets-of-the-keyless.md) | fixed |
| [A commit with a short path aborted the process](short-commit-path.md) | fixed |
| [A device that the speaker knew to be barred or revoked still heard it](shut-out-devices-heard-on.md) | fixed |
| [Somebody who was let in got talk from before that](sound-after-a-doubt.md) | fixed |
| [A starved speaker gave a newcomer synthetic frames from before its seat](synthetic-frames-from-before-a-seat.md) | fixed |
| [Any local user could read a ticket](ticket-in-process-list.md) | fixed |
| [A merge stranded good newcomers, and let a cancelled ticket through](ticket-judged-by-its-branch.md) | fixed |
| [A member is told of an expulsion that only a few have voted](told-of-a-bar-of-a-few.md) | fixed |
| [A ticket that nobody had cancelled was refused as cancelled](uncancelled-ticket-called-cancelled.md) | fixed |
| [A speaker that lost its seat went back to those who were dropped before it](unseated-speaker-went-back.md) | fixed |
| [Somebody whom everybody had voted out heard on, beside a full disk](voted-out-beside-a-full-disk.md) | fixed |
| [A walk-in heard on after its card had ended](walk-in-outlives-its-card.md) | fixed |

## Routes, wireless networks and thin links

| Entry | Status |
| --- | --- |
| [A cut between two who are dropped loses a word](dropped-pair-is-cut.md) | open |
| [The only bridge of a partial cut throttles itself, and is found late](false-cap-at-the-only-bridge.md) | open |
| [Multicast that stops just after a stall is given up late (open)](multicast-stops-after-a-stall.md) | open |
| [Open: a device sends no control for two seconds after a queue has drained](mute-after-a-queue.md) | open |
| [A one-way cut among seven who talk costs over 500 ms (open)](one-way-cut-in-a-camp.md) | open |
| [Open: a device goes on believing in a queue that has gone](queue-that-has-gone.md) | open |
| [A quiet call of 81 without multicast fills its radio (open)](quiet-call-fills-a-radio.md) | open |
| [A pair on slow links loses over 500 ms when its relay goes (open)](relay-that-goes.md) | open |
| [Open: a listener who lacks the key is slow to ask for it](repair-that-nothing-opens.md) | open |
| [A returner in reach of only one member is slow to find it](returner-with-one-door.md) | open |
| [`--uplink-kbit` does not bind all traffic, and can keep a channel shut](stated-uplink-is-not-kept.md) | open |
| [Open: a change of the list costs audio behind a slow backhaul](voice-behind-bulk-on-a-backhaul.md) | open |
| [A queue at a backhaul passed for a cut](backhaul-queue-passes-for-a-cut.md) | partly fixed |
| [Talkers sent everything twice through a full backhaul](bad-link-keeps-a-backhaul-full.md) | partly fixed |
| [The search for a bridge switched itself off](bridge-hidden-by-its-own-search.md) | partly fixed |
| [A camp that returned was never all seated](camp-returns.md) | partly fixed |
| [A thin link was full, and its sender did not know](caps-not-found.md) | partly fixed |
| [After a blackout, a channel filled its radio](channel-blackout-fills-a-radio.md) | partly fixed |
| [A listener in a large camp missed the start of a press](deaf-listener-in-a-large-camp.md) | partly fixed |
| [Four ways in which a large camp kept its own radio full](faults-that-keep-a-radio-full.md) | partly fixed |
| [A radio that stayed full came to look empty](full-radio-looks-empty.md) | partly fixed |
| [A listener in direct reach was left to an envoy that had gone](late-envoy-was-left-to-a-failed-one.md) | partly fixed |
| [Two who moved together lost each other for over 500 ms](movers-lose-each-other.md) | partly fixed |
| [A silent member passed over the one offer that led anywhere](offers-were-passed-over-in-silence.md) | partly fixed |
| [A silent member behind a one-way cut was dropped](only-the-first-offer-was-tried.md) | partly fixed |
| [A path that failed while nobody talked cost the start of the next press](path-that-fails-in-a-silence.md) | partly fixed |
| [Random loss was taken for an overflowing uplink](random-loss-taken-for-an-overflow.md) | partly fixed |
| [Knocks, probes and resends had no common limit](tries-without-a-budget.md) | partly fixed |
| [Talkers who waited to draw a key were taken for lost (partly mended)](turns-to-draw-pass-for-stalls.md) | partly fixed |
| [Control filled a radio, and nobody saw the queue](unseen-queues.md) | partly fixed |
| [Views came faster than a site could download them](views-outrun-a-site.md) | partly fixed |
| [A speaker without the newest key waited as if in a camp](a-keyless-speaker-waits-as-in-a-camp.md) | fixed |
| [Audio that was too long for a path was lost for good](audio-too-long-for-its-path.md) | fixed |
| [A large camp leased a bridge for a talk that had ended](bridge-for-a-talk-that-had-ended.md) | fixed |
| [A small camp took seconds to find a bridge in mid-talk](camp-finds-a-bridge-late.md) | fixed |
| [A paused receiver showed a cap, and jitter kept it](cap-from-a-paused-receiver.md) | fixed |
| [Checks of paths filled a Wi-Fi without multicast](checks-of-paths-fill-a-radio.md) | fixed |
| [A forged claim of a full radio slowed a join](claimed-queue.md) | fixed |
| [Talkers were held for no reason](false-holds.md) | fixed |
| [A forged label joined two radios into one camp](forged-camp.md) | fixed |
| [A returner stayed on a relay that it did not need, and the relay left](gap-of-one-pair-in-a-busy-call.md) | fixed |
| [One host starved all knocks](knock-limits.md) | fixed |
| [A longer route passed for a cap](longer-route-taken-for-a-cap.md) | fixed |
| [A listener whom multicast did not reach lost the start of every press](multicast-misses-a-listener.md) | fixed |
| [A narrow radio was found anew for every path, and once at most for multicast](narrow-end-found-path-by-path.md) | fixed |
| [A talker behind a narrow tunnel was unheard by a camp for half a second](narrow-path-to-an-envoy.md) | fixed |
| [A talker whose own end was narrow lost 600 ms on untested paths](new-path-beside-narrow-ones.md) | fixed |
| [A starved speaker's newest frames waited for its next wake](newest-frames-wait-for-the-next-wake.md) | fixed |
| [No relay was sought to a member who seemed absent](no-relay-to-the-absent.md) | fixed |
| [One listener among many missed multicast for seconds](one-narrow-listener.md) | fixed |
| [Those on one side of a split lost each other](one-side-loses-its-own.md) | fixed |
| [A wide path got slices when jitter swapped two hails](overtaken-hail.md) | fixed |
| [`revoke --out` and `backup` replaced a file with more in it than papers](papers-replace-notes.md) | fixed |
| [Two who were dropped kept a relay of the majority](relay-of-the-other-side.md) | fixed |
| [A new link took the name of a closed one](reused-link-names.md) | fixed |
| [A pair that lost its path was slow to find the member who bridged it](slow-to-find-a-bridge.md) | fixed |
| [Speech stepped down, and still did not fit](small-frames-sent-singly.md) | fixed |
| [One stall made the air short for a minute](stall-taken-for-short-air.md) | fixed |
| [Listeners who had been stopped told a talker of a queue](stopped-listeners-tell-of-a-queue.md) | fixed |
| [A relay that had been stopped passed on old sound](stopped-relay-passed-old-sound.md) | fixed |
| [Two peers beside a carrier sent it thousands of packets a second](storm-at-a-carrier.md) | fixed |
| [A talk stayed on a guessed relay that had gone](talk-stayed-on-a-dead-guess.md) | fixed |
| [A talker did not take the bridge that it had sought](talker-ignored-the-bridge-it-sought.md) | fixed |
| [Behind a token bucket a lone talker lost 15% for ever](token-bucket.md) | fixed |
| [Two members who needed two relays stayed deaf to each other](two-relays-apart.md) | fixed |
| [A talker that woke was held for a second](woken-talker-held.md) | fixed |

## Addresses, discovery and hosts

| Entry | Status |
| --- | --- |
| [A carrier that is in reach is not used](carrier-is-missed.md) | open |
| [Over a satellite a healthy carrier is taken for dead](long-path-loses-its-carrier.md) | open |
| [The doctor reported loss where there was none](doctor-invented-loss.md) | fixed |
| [`doctor` passed a peer that reached nobody, or that hung](doctor-passes-a-lost-peer.md) | fixed |
| [An empty `MUSTER_VIA` stopped the peer](empty-via.md) | fixed |
| [Names and tickets left out IPv6](ipv6-left-out.md) | fixed |
| [After a blackout, a member was told only of the leader's old address](leaders-old-address-spent-the-one-word.md) | fixed |
| [Members who had moved took 17 s to find each other after a blackout](moved-before-a-blackout.md) | fixed |
| [An idle member that changed address was dropped at once](mover-dropped-in-a-hurry.md) | fixed |
| [A name was looked up once, before anything else](names-looked-up-once.md) | fixed |
| [A restarted member never tried the one address that still worked](only-an-early-leaver-is-found.md) | fixed |
| [Members who had all moved did not meet, though each reached one who waited outside](only-an-outsider-stayed-put.md) | fixed |
| [Three small faults at the system's edge](small-host-faults.md) | fixed |
| [`--uplink-kbit` was ignored beside a running peer](stated-uplink-was-not-handed-over.md) | fixed |

## Speed and figures

| Entry | Status |
| --- | --- |
| [An old ticket finds a successor later than its test allowed](old-ticket-is-slow-after-a-regroup.md) | open |
| [Channels of 50 and 60 who all talk had gaps on a few shared cores](gaps-on-few-cores.md) | partly fixed |
| [The heal of 33/27 starves sixty talkers on six cores](heal-starves-sixty-on-six-cores.md) | partly fixed |
| [The gap at a heal grew with the machine's load](costly-heal.md) | fixed |
| [Memory rose after ten minutes of views](memory-rises-with-the-log.md) | fixed |
| [Remembered evidence took a flood past its bound on memory](remembered-evidence-broke-a-floods-bound.md) | fixed |

## Sound

| Entry | Status |
| --- | --- |
| [A pipe stays late after a stall of over a minute](pipe-stays-late.md) | open |
| [A plain sound card's microphone was never started](capture-never-started.md) | fixed |
| [The first 2 s after a replug were played to nobody](first-words-after-a-replug.md) | fixed |
| [`Peer::speak` took a frame that it could not send](frame-too-long.md) | fixed |
| [Frames played seconds late, and an urgent press that raised no alarm](frames-that-wait.md) | fixed |
| [A frame played twice, and a restarted speaker was not played at all](frames-through-two-calls.md) | fixed |
| [Noisy tones above 3 kHz had holes](high-tones-have-holes.md) | fixed |
| [The end of a long recording was aired in another call](long-recording-aired-elsewhere.md) | fixed |
| [Words that were lost outside the network went untold](losses-outside-the-network-go-untold.md) | fixed |
| [A loudspeaker needed one more of ALSA's functions](loudspeaker-needed-a-new-function.md) | fixed |
| [A pipe's whole message was lost if somebody joined in the pause before it](message-after-a-join.md) | fixed |
| [A message that was written at once lost all but its first second](message-between-silences.md) | fixed |
| [A message went back for a newcomer](message-repeated-to-a-newcomer.md) | fixed |
| [In the library, a move ended an urgent press and undid `set_listening`](move-undid-the-settings.md) | fixed |
| [A muted channel sounds the tone of a text](muted-channel-sounds-texts.md) | fixed |
| [Sound from while muted was sent after a stall](muted-sound-after-a-stall.md) | fixed |
| [A steady pure tone had holes](pure-tone-has-holes.md) | fixed |
| [A speaker on the last release was played twice during a move](release-played-twice.md) | fixed |
| [Say it again waited unseen, and played to a later newcomer](repeat-waits-for-a-newcomer.md) | fixed |
| [`replay` reported `played` with no loudspeaker](replay-to-nobody.md) | fixed |
| [`say` played on to nobody, and reported `said`](said-to-nobody.md) | fixed |
| [`say` could exit with 12 if its listener hung up just after the message](say-failed-for-a-listener-who-hung-up.md) | fixed |
| [`say` exited with 12 though its listener had heard all](say-fails-for-a-listener-who-is-early.md) | fixed |
| [`say` exited with 0 though its only listener lost the message](say-outran-a-gateway.md) | fixed |
| [`say` exited with 0 though words had reached nobody](say-passed-over-words-that-reached-nobody.md) | fixed |
| [`say` passed over what followed a WAV](say-passes-over-sound.md) | fixed |
| [`say` exited with 0 though it had skipped its repeat](say-skipped-its-repeat.md) | fixed |
| [`say` exited with 0 though its only listener had lost words](say-was-not-told-of-a-short-loss.md) | fixed |
| [The start of a sudden sound was dropped](sudden-sound-dropped.md) | fixed |
| [`say` refused a WAV whose tags say SHERIFF](wav-tags.md) | fixed |
| [`say` garbled piped WAVs, and said some as silence](wavs-in-a-row.md) | fixed |

## Alerts, texts and orders

| Entry | Status |
| --- | --- |
| [An order that all have acknowledged is never complete](count-stays-short.md) | open |
| [A stay's proof comes too late, and a text is declined](late-proof-of-a-stay.md) | open |
| [A reader who has restarted declines a text that is its own](restarted-reader-declines-a-text.md) | open |
| [An alert that an old disk revives is raised again and again](revived-alert-is-raised-again.md) | open |
| [A seated member on an old or empty disk is struck from a text](revived-stay-is-struck.md) | open |
| [A text is late for a reader behind one bridge](text-is-late-behind-one-bridge.md) | open |
| [The cancel of an alert does not follow a move](cancel-after-a-move.md) | partly fixed |
| [An order's count is complete with its sender alone, or never with a recorder](counts-after-the-last-tester.md) | partly fixed |
| [A leaver on an old disk read a later text](leaver-on-an-old-disk-read-a-text.md) | partly fixed |
| [A roll call missed those whom no view listed as dropped](roll-missed-whom-no-view-lists.md) | partly fixed |
| [One sender had two standing alerts, and a roll call passed for ended](two-alerts-after-an-empty-disk.md) | partly fixed |
| [The end of a shift swallowed an alert, or a request to stop](acts-during-the-end-of-a-shift.md) | fixed |
| [A plain alert bore the words of another call's](alert-bore-an-old-calls-words.md) | fixed |
| [An alert took a position to a new call after `position off`](alert-copy-bore-a-position.md) | fixed |
| [An alert reached nobody new once its sender was lost](alert-dies-with-its-sender.md) | fixed |
| [An alert forgot a reader who dropped out](alert-forgets-a-reader.md) | fixed |
| [An alert lost its sender's name with the call](alert-from-a-number.md) | fixed |
| [An alert lived and died with a call on the screen](alert-goes-with-its-call.md) | fixed |
| [An alert's marker went to 0°, 0° when its call ended](alert-jumped-on-the-map.md) | fixed |
| [An alert left the map and the page with its call](alert-left-screens-with-its-call.md) | fixed |
| [An alert missed somebody who was let in](alert-missed-somebody-let-in.md) | fixed |
| [An alert missed a channel's old call, and nobody was told](alert-misses-an-old-call.md) | fixed |
| [An alert mistook its copies](alert-mistook-its-copies.md) | fixed |
| [An alert stayed with somebody who could not take it](alert-stays-with-a-leaver.md) | fixed |
| [An alert's position was lost or misdated, and a map kept a cleared alert](alerts-position-lost-or-misdated.md) | fixed |
| [An order's answers go to its sender's dead session](answers-go-to-a-dead-session.md) | fixed |
| [Over a satellite, a big board stopped filling and showed no alert](big-board-never-filled.md) | fixed |
| [The board lost alerts, and kept a cancelled one](board-lost-an-alert.md) | fixed |
| [A cancel after a hang-up told nobody](cancel-after-a-hang-up-told-nobody.md) | fixed |
| [A cancelled alert kept standing for somebody who never had an earlier one](cancel-missed-a-latecomers-copy.md) | fixed |
| [A cancel missed an alert that a disk had lost, or whose call had ended](cancel-missed-lost-and-ended.md) | fixed |
| [A cancelled alert comes back with a holder who missed the cancel](cancel-misses-a-holder.md) | fixed |
| [A cancel by a member who was one cancel behind was lost](cancel-one-behind.md) | fixed |
| [A cancelled alert was raised at a reader who got it ahead of its cancel](cancelled-alert-ahead-of-its-cancel.md) | fixed |
| [A cancelled alert came back, and stood for good](cancelled-alert-came-back.md) | fixed |
| [A cancelled alert alarmed the next shift](cancelled-alert-outlived-its-cancel.md) | fixed |
| [A cancelled alert's words stayed in the place of a standing one's](cancelled-alerts-words-stayed.md) | fixed |
| [A cleared alert vanished again by itself](cleared-alert-vanished-again.md) | fixed |
| [An order read `complete` while somebody had never had it](complete-with-somebody-missing.md) | fixed |
| [Counts and roll calls forgot the dropped, and gave wrong ages](counts-forget-the-dropped.md) | fixed |
| [Texts still went to old lists](dating-missed-cases.md) | fixed |
| [A dead spot refused every text after the 39th](dead-spot-refused-the-fortieth-text.md) | fixed |
| [A device held two stays, and lost texts](device-held-two-stays.md) | fixed |
| [A doubted member's alert reached nobody](doubted-members-alert-dropped.md) | fixed |
| [The page took an earlier alert as the receipt for a new one](earlier-alert-taken-for-a-receipt.md) | fixed |
| [End shift deleted saved texts that the log lacked](end-shift-deleted-unlogged-texts.md) | fixed |
| [A cancelled order came back, and old watches kept out every new one](ended-order-came-back.md) | fixed |
| [A good ticket made a deaf newcomer, once its giver was forgotten](good-ticket-with-a-forgotten-giver.md) | fixed |
| [gpsd was lost in silence](gpsd-lost-in-silence.md) | fixed |
| [A text was overtaken on a holder's word](holder-waives-a-text.md) | fixed |
| [A late text was listed last, if the call had moved](late-text-listed-last.md) | fixed |
| [A late CAP Update ended its successor](late-update-ended-its-successor.md) | fixed |
| [A CAP Update that came after its Cancel left its Alert standing](late-update-ended-nothing.md) | fixed |
| [Somebody who had hung up was on every roll call as missing](leaver-listed-as-missing.md) | fixed |
| [A leaver read a text from a frozen call](leaver-read-a-text-from-a-frozen-call.md) | fixed |
| [The death of an order's sender filled the Wi-Fi](lost-sender-started-a-storm.md) | fixed |
| [A cancel on one channel took another channel's alert off the map](map-cancels-another-alert.md) | fixed |
| [A restart or `position on` lost a cancel that waited for a map](map-missed-a-cancel.md) | fixed |
| [A map's outage went unseen, and held back a later alert](map-outage-unseen.md) | fixed |
| [The map was told old places as new, and not told at all](map-told-wrongly.md) | fixed |
| [A cancel that named one call ended an alert in another](named-cancel-ended-another-alert.md) | fixed |
| [A handset's new window did not raise the alert that its old one owed](newer-window-dropped-an-alert.md) | fixed |
| [No screen could raise an alert without a seat, or knew that one was taken](no-alert-from-a-screen.md) | fixed |
| [Notes were confirmed before that was true](notes-confirmed-too-soon.md) | fixed |
| [Notes forgot what they had shown or owed](notes-forgot-what-they-had-shown.md) | fixed |
| [Notes had an audience of their own](notes-had-their-own-audience.md) | fixed |
| [Notes were lost to make room, or with one damaged byte](notes-lost-to-room-or-damage.md) | fixed |
| [The first mends of notes broke five things, and missed two](notes-mends-that-broke.md) | fixed |
| [An old fix looked fresh on the map for 97 minutes](old-fix-stayed-fresh.md) | fixed |
| [An order missed some whom it was for, or was answered unread](order-missed-whom-it-was-for.md) | fixed |
| [A position that had reached nobody was not sent again](position-not-sent-on-return.md) | fixed |
| [An urgent press stood twice, after its cancel, or not at all](presses-doubled-misplaced-and-missing.md) | fixed |
| [A reader is struck for a seat that it never took](reader-struck-for-an-unsaved-seat.md) | fixed |
| [Real CAP messages were refused, garbled or cut](real-cap-messages-failed.md) | fixed |
| [A recovery vouches for a leaver's old disk](recovery-proves-a-leavers-old-disk.md) | fixed |
| [An urgent press that was refused raised no alert](refused-urgent-raised-no-alert.md) | fixed |
| [A roll call came back to its caller without its names](roll-call-came-back-without-names.md) | fixed |
| [A new card, or a handset's removal, left a roll call that nobody could end](roll-call-outlived-its-caller.md) | fixed |
| [A scout's alert reached nobody while people voted on its bar](scouts-alert-reached-nobody.md) | fixed |
| [A second urgent press was silent](second-urgent-press.md) | fixed |
| [End shift, Remove, a new card and a hang-up cut off notes that had not left](shift-deletes-unsent-notes.md) | fixed |
| [One stuck note held up all behind it](stuck-note-holds-up-others.md) | fixed |
| [The terminal still lost an alert, and a cancel, that came late](terminal-late-keys-half-mended.md) | fixed |
| [A text from a dead spot went to an old list](text-for-an-old-list.md) | fixed |
| [A text left out members who had seats](text-leaves-out-seated-members.md) | fixed |
| [A revocation lost a text and a cancel from before it](text-lost-with-a-revocation.md) | fixed |
| [A text was lost to a returner once its sender was expelled](text-lost-with-an-expulsion.md) | fixed |
| [A handset's text was lost with its rung call](text-lost-with-its-rung-call.md) | fixed |
| [A device that had lost its memory misplaced a text](text-misplaced-without-memory.md) | fixed |
| [A text from a dead spot missed a newcomer, and its count was whole](text-missed-a-dropped-newcomer.md) | fixed |
| [A sender on an old disk put its texts out of order](text-overtakes-after-an-old-disk.md) | fixed |
| [A text that was sent again was shown after a later one](text-sent-again-was-overtaken.md) | fixed |
| [Two roll calls of one caller stood](two-roll-calls-of-one-caller.md) | fixed |
| [A hang-up or End shift did not say what had not left](unsent-notes-untold.md) | fixed |
| [The upgrade from 0.7.0 stranded a text](upgrade-stranded-a-text.md) | fixed |
| [A newcomer on a slow disk was not told of an urgent press](urgent-press-before-the-first-view.md) | fixed |
| [An urgent press with no sound was lost to whoever missed its start](urgent-with-no-sound-missed.md) | fixed |
| [An urgent press with no sound was logged, and reached nobody](urgent-with-no-sound.md) | fixed |
| [A fix that had waited on its way from gpsd passed for new](waiting-fix-passes-for-new.md) | fixed |
| [An urgent press with no sound was lost if the microphone was withheld](withheld-urgent-press-lost.md) | fixed |

## Cards, channels and ringing

| Entry | Status |
| --- | --- |
| [Guests alone are not found](guests-alone-are-not-found.md) | open |
| [A ring by name misses its person, or takes the nearer of two](ring-by-name-goes-wrong.md) | open |
| [Guests who are alone refuse somebody who is assigned again](guests-refuse-a-new-assignment.md) | partly fixed |
| [A restored office let a revoked device in](office-ignored-its-own-register.md) | partly fixed |
| [Another organisation's channel passed for the card's own](another-organisations-channel.md) | fixed |
| [A channel heard what was meant for a caller](answer-heard-by-a-channel.md) | fixed |
| [Whoever answered a ring on a full disk was told that they had missed it](answer-on-a-full-disk.md) | fixed |
| [A channel that was joined again still counted as left](back-by-ticket.md) | fixed |
| [A damaged backup was restored without its declared channels](backup-lost-its-channels-to-a-bit.md) | fixed |
| [`org backup` said "Saved", and had not](backup-not-saved.md) | fixed |
| [A call opened unasked beside a guest whom another seeker had found](call-opened-beside-a-guest.md) | fixed |
| [A callsign rang somebody who had it for a name](callsign-taken-for-a-name.md) | fixed |
| [A card lost its rights without a word](card-lost-its-rights.md) | fixed |
| [`init` could not mend a card with a bad sector](card-with-a-bad-sector.md) | fixed |
| [A deputy's changes stop short, and it is not told who has them](changes-stop-short.md) | fixed |
| [One who hung up out of range kept the channel shut](channel-shut-next-morning.md) | fixed |
| [A closing leaves people on no channel](closing-strands-people.md) | fixed |
| [After a crash, texts and urgent presses went to a dead rung call](commands-go-to-a-dead-rung-call.md) | fixed |
| [Two offices that had declared channels equally often never agreed](declared-channels-tie.md) | fixed |
| [A killed `org backup` left a draft that held the key](draft-with-the-key.md) | fixed |
| [End shift kept the card while the log's disk hung](end-shift-waits-for-the-log.md) | fixed |
| [`enrol` without its folder, and first starts on a full disk](enrol-and-first-starts.md) | fixed |
| [`enrol` left out people who needed a new card](enrol-forgot-who-was-owed.md) | fixed |
| [On a channel, a ticket left the frozen call beside the live one](frozen-call-beside-its-successor.md) | fixed |
| [A channel never opened again, if somebody came on as its last members hung up](ghost-of-a-channels-call.md) | fixed |
| [A crowd that opened a channel was told that it was cut off](giving-way-taken-for-frozen.md) | fixed |
| [A channel's guest who had regrouped stayed alone for good](guests-alone.md) | fixed |
| [A kept division split as its new cards were handed out](kept-division-split.md) | fixed |
| [A walk-in whose card had ended could not sign in again](lapsed-walk-in-cannot-sign-in.md) | fixed |
| [A leader without the plan blocked tickets and merges](leader-without-the-plan.md) | fixed |
| [Whoever hung up a rung call could go on leaving it long after](leaver-outlives-a-rung-call.md) | fixed |
| [Missed rings were dropped](missed-rings-were-dropped.md) | fixed |
| [A new card did not take its holder off a channel](new-card-old-channel.md) | fixed |
| [A device's next holder stayed out of the channels that the last had left](next-holder-left-out.md) | fixed |
| [Fresh tablets that learnt the old notices froze a healthy call](notices-hold-up-votes.md) | fixed |
| [A hang-up that was recorded late kept a device off its channel for 10 s](off-the-channel-after-a-late-leave.md) | fixed |
| [The office forgot who has rights, who is owed a card, and its own channels](office-forgot-rights.md) | fixed |
| [The office's commands misled](office-misled.md) | fixed |
| [A shared file, a full list or a spoilt label lost a revocation](offices-lose-a-revocation.md) | fixed |
| [One callsign meant two cards in the plan](one-callsign-two-cards.md) | fixed |
| [`--only` leaves somebody on the channels of an old card](only-misses-an-old-card.md) | fixed |
| [A request to open a call outlived a hang-up](open-outlives-hang-up.md) | fixed |
| [`org revoke` wrote to a later release's home](org-in-a-later-home.md) | fixed |
| [Pair again left a lost phone in the call](pair-again-leaves-the-lost-phone-in.md) | fixed |
| [Joined or cut papers were taken in part, and a revoked card passed](papers-joined-or-cut.md) | fixed |
| [A replacement card stayed off the channels where a twin had been](replacement-card-stayed-out.md) | fixed |
| [A deputy's revocation or closing was refused while another change was under way](revocation-refused-behind-a-walk-in.md) | fixed |
| [`org revoke` guessed](revoke-guesses.md) | fixed |
| [`org revoke Max` revoked the holder of the callsign MAX](revoke-name-or-callsign.md) | fixed |
| [A revoked device took a notice, and a restart forgot callsigns](revoked-device-took-a-notice.md) | fixed |
| [A revoked device learnt names from rings](revoked-learns-names.md) | fixed |
| [Most places knew only the office's revocations](revoked-only-by-the-office.md) | fixed |
| [Seven more rosters gave wrong cards](rosters-misread-a-fourth-time.md) | fixed |
| [Nine more rosters gave wrong cards, or none](rosters-misread-again.md) | fixed |
| [Eight more rosters gave wrong cards in silence](rosters-misread-once-more.md) | fixed |
| [Rosters misread in silence](rosters-misread.md) | fixed |
| [A frozen rung call never ended, and kept its people busy](rung-call-never-ended.md) | fixed |
| [A sheet dropped people and channels](sheet-dropped-people.md) | fixed |
| [`org take` lost moves and revocations, and gave cards for the words of a channel](take-lost-and-invented.md) | fixed |
| [Three words of a name rang nobody](three-words-ring-nobody.md) | fixed |
| [A roster made two channels of one, in silence](twin-channels.md) | fixed |
| [Two offices that wrote one file lost a revocation](two-offices-lost-a-revocation.md) | fixed |
| [Card holders were called guests](unchecked-called-guest.md) | fixed |
| [A status that could not be read gave a card](unread-status-gave-a-card.md) | fixed |
| [`vouch` answered with the outcome of the next one](vouch-took-the-next-outcome.md) | fixed |
| [`walk-in` shows no code the next morning](walk-in-shows-no-code.md) | fixed |
| [A watch outlived its right](watch-outlives-its-right.md) | fixed |
| [A recorder follows a move, and a closing undoes a leave](who-follows-a-move.md) | fixed |

## The page, the terminal and the commands

| Entry | Status |
| --- | --- |
| [A row of the board counts the wrong people](board-miscounts.md) | open |
| [Cards push what is urgent off a small screen](cards-hide-what-is-urgent.md) | open |
| [Three commands end with the wrong status, or no event](statuses-that-mislead.md) | open |
| [Words on the page that are not so](untrue-words-on-the-page.md) | open |
| [An alert on the board made no sound, and a search hid it](board-alert-was-out-of-sight.md) | partly fixed |
| [A box cut a list of channels, and made a new one of the stump](a-box-cut-a-list-of-channels.md) | fixed |
| [Regroup moved the talk button to another channel](acted-before-the-events.md) | fixed |
| [A key answered a question that the terminal had not shown](answer-to-an-undrawn-question.md) | fixed |
| [Yes to "Expel Max?" let Max in](answer-to-the-other-question.md) | fixed |
| [Somebody who had been in the call since was still called out of reach](apart-after-being-in-the-call.md) | fixed |
| [A call for help in the terminal was taken for a paste](bunched-alert-taken-for-a-paste.md) | fixed |
| [After two rings the button talked on another channel](button-after-two-rings.md) | fixed |
| [The page showed the answer to a newcomer's earlier try](card-shows-an-earlier-answer.md) | fixed |
| [A press went to another channel than the one just chosen](choice-undone-in-a-rung-call.md) | fixed |
| [A dropped speaker counted the dead in *Heard by*](dead-counted-as-listeners.md) | fixed |
| [A dead recorder was listed as a missing person](dead-recorder-on-a-roll.md) | fixed |
| [Whoever was expelled did not read so on the page](expelled-not-told-on-the-page.md) | fixed |
| [A false notice moved the page under a tap, and failed CI](false-fault-of-sound-moves-the-page.md) | fixed |
| [A forgotten *Replace it* ended an evacuation](forgotten-replace-ended-an-order.md) | fixed |
| [*Heard by* fell to 0 long after a short outage](heard-by-fell-ten-seconds-late.md) | fixed |
| [After a regroup, those heard from the old call were not shown, and were logged as strangers](heard-from-the-old-call.md) | fixed |
| [A loudspeaker that had hung counted as hearing](hung-loudspeaker-counted.md) | fixed |
| [A page that hung kept the system's microphone on the air](hung-page-held-the-button.md) | fixed |
| [Beside `up`, `join` waited without a word](join-beside-up-said-nothing.md) | fixed |
| [Join left the button on the old channel](join-left-the-button-behind.md) | fixed |
| [A peer that was stopping took a join](join-while-stopping.md) | fixed |
| [A key that came together with a resize was not read](key-with-a-resize.md) | fixed |
| [In the terminal, an urgent press cast a yes on a vote that was never shown](keys-fell-through-a-sheet.md) | fixed |
| [A stalled terminal still took keys for help for a paste](keys-for-help-taken-for-a-paste.md) | fixed |
| [Keys that came together acted on the screen from before them](keys-that-come-together.md) | fixed |
| [A slow reader lost the last events, and was not told](last-events-lost-untold.md) | fixed |
| [An alert, and word of an unsent text, went with the screen](last-words-went-with-the-screen.md) | fixed |
| [Missed talk went untold, or was said again to the wrong people](missed-talk-misdirected.md) | fixed |
| [The next order opened past its words](next-order-opened-past-its-words.md) | fixed |
| [A vote that nobody answered was reported as a refusal](no-answer-taken-for-a-no.md) | fixed |
| ["Nobody is on the channel", beside three who were](no-call-on-a-live-channel.md) | fixed |
| [An open microphone that had failed looked muted](open-and-missing-microphone.md) | fixed |
| [The screen said Muted while the microphone was open](open-on-a-silent-channel.md) | fixed |
| [The page lost a cancel, an alert's words and a draft, and said nothing](page-lost-a-cancel-and-typed-words.md) | fixed |
| [The page dropped an unraised alert, or raised a cancelled one](page-misjudges-an-unraised-alert.md) | fixed |
| [The page said smaller things that were not so](page-said-what-was-not-so.md) | fixed |
| [A page was slow to find its peer again, and kept an old refusal](page-slow-to-return.md) | fixed |
| [Pair again cut off a phone in use, unasked](pair-again-did-not-ask.md) | fixed |
| [A press on an offer did too much, or nothing](press-on-an-offer.md) | fixed |
| [The page said "NOT sent" of a text that had been read](read-text-called-unsent.md) | fixed |
| [A listener who restarted at once was not named](restarted-listener-not-named.md) | fixed |
| [*Say it again* waited behind a recorded message](say-it-again-waited-behind-a-message.md) | fixed |
| [Stopping one `talk` ended another](second-talk-ends-the-first.md) | fixed |
| [A sentence in a second's outage was lost, and nobody was told](short-press-lost-untold.md) | fixed |
| [A handset that played nothing counted in *Heard by*](silent-handset-counted.md) | fixed |
| [Small faults of the screens, and of an example](small-untrue-words.md) | fixed |
| [An escape sequence that came in two parts opened the microphone](split-escape-opened-the-microphone.md) | fixed |
| [The microphone opened on an act that was meant for something else](stale-acts-open-the-microphone.md) | fixed |
| [A stalled terminal took a call for help for a paste](stalled-terminal-drops-an-alert.md) | fixed |
| [`status` hid a revocation, and a teammate on another release](status-forgot-what-stands.md) | fixed |
| [`status` said "unreachable" where a ticket was needed](status-hid-the-ticket.md) | fixed |
| [A `talk` that was stopped muted the next one](stopped-talk-mutes-the-next.md) | fixed |
| [`say` and `ring` exited with 0 when their reader went](success-when-the-reader-goes.md) | fixed |
| [One `talk` takes away the limit of another](talk-loses-its-limit.md) | fixed |
| [`talk` for a saved call opened the microphone on another, and left it open](talk-on-a-saved-call.md) | fixed |
| [The terminal went on showing a cancelled ticket](terminal-kept-a-cancelled-ticket.md) | fixed |
| [A stalled terminal made the peer deaf, and a closed one killed it](terminal-stalled-or-closed.md) | fixed |
| [The text box lost and moved words, and the screens hid what did not fit](text-box-loses-words.md) | fixed |
| [Of two cards in one picture, the page took one](two-cards-in-a-picture.md) | fixed |
| [Typed words opened the microphone](typed-words-open-the-microphone.md) | fixed |
| [Typing into Alert pressed Back, and then opened the microphone](typing-into-alert-pressed-back.md) | fixed |
| [Commands said what was not so](untrue-words.md) | fixed |
| [The urgent bar vanished with its speaker](urgent-bar-vanishes.md) | fixed |
| [A vote went to another call than the one that asked](vote-in-the-wrong-call.md) | fixed |
| [The screens were wrong about who hears](who-hears-me.md) | fixed |

## Gateways, recorders, handsets and pedals

| Entry | Status |
| --- | --- |
| [Two peers on bare pipes loop through radios that amplify](bare-pipes-loop.md) | open |
| [Handsets do not start, do not reach their carrier, or freeze a call as they stop](handsets-stay-away.md) | open |
| [A recorder whose recording had ended early exited with 0](broken-recording-exited-well.md) | fixed |
| [On Windows, left Ctrl opened the microphone when right Ctrl was the talk key](either-ctrl-talks.md) | fixed |
| [After a crash a gateway played its earlier channel into the radio](gateway-aired-its-old-channel.md) | fixed |
| [A gateway played talk to an unkeyed radio after a hang](gateway-airs-unkeyed-after-a-hang.md) | fixed |
| [A gateway timed out on its own backlog](gateway-backlog-times-out.md) | fixed |
| [After a crash a gateway sent into a call that it had only listened to](gateway-chose-by-chance.md) | fixed |
| [A gateway whose source paused went deaf](gateway-deaf-after-a-pause.md) | fixed |
| [A gateway played its sound into a call that nobody had chosen](gateway-moves-to-a-saved-call.md) | fixed |
| [A gateway sent two frames, and then nothing for good](gateway-mute-from-the-start.md) | fixed |
| [A gateway let a ring run that nobody could answer](gateway-rings-unheard.md) | fixed |
| [The gateway misread two kinds of Hamlib's keys](hamlib-keys.md) | fixed |
| [A handset's End shift was lost after its laptop's power cut](handset-loses-end-shift.md) | fixed |
| [A lost laptop could pass for any site to an Android phone](handset-root-vouches-for-any-site.md) | fixed |
| [A laptop exited with 23 if a handset had hung](hung-handset-blamed-on-the-disk.md) | fixed |
| [Removing a stopped handset never ended](hung-handset-not-removed.md) | fixed |
| [A gateway whose reader had hung counted as hearing](hung-reader-counted.md) | fixed |
| [`join --add` took a gateway's sound off its channel](join-took-a-gateways-sound.md) | fixed |
| [On Windows, closing the gateway's window left the radio keyed](keyer-dies-with-the-window.md) | fixed |
| [An RTP gateway went deaf, and reported no fault](multicast-gateway-goes-deaf.md) | fixed |
| [A dead gateway's keyer unkeyed the next one](old-keyer-unkeys-a-new-gateway.md) | fixed |
| [An old window of a handset took its turn back](older-window-took-a-handset-back.md) | fixed |
| [An order was cut short, aired too late or never, or drowned talk](order-was-not-heard-whole.md) | fixed |
| [Three small faults of the page](page-small-faults.md) | fixed |
| [An alert button that was held during a stall raised nothing](pedal-held-through-a-stall.md) | fixed |
| [A pedal lost its press, and an alert's button its alert](pedals-missed-their-acts.md) | fixed |
| [A radio stayed keyed, or unkeyed, unknown to its gateway](radio-left-keyed.md) | fixed |
| [A recorder dropped the talk of a speaker who had just restarted, and hid syncs that hung](recorder-drops-a-restarted-speaker.md) | fixed |
| [A recorder jammed on its own first frames](recorder-jammed-on-its-own-stub.md) | fixed |
| [A recording that was cut early did not play](recording-cut-early-did-not-play.md) | fixed |
| [A recorder emptied its recording](recording-emptied.md) | fixed |
| [A recording ended at 4 GB, and left out its stalls](recording-ended-at-4-gb.md) | fixed |
| [A recorder lost what was said while its disk stalled](recording-lost-in-a-stall.md) | fixed |
| [A crash early in a transmission left no recording](recording-lost-its-first-second.md) | fixed |
| [Two multicast gateways on one host gave one call to another](rtp-gateway-hears-another-call.md) | fixed |
| [An RTP gateway stayed failed after its network was back](rtp-gateway-stays-failed.md) | fixed |
| [RTP's sequence numbers were taken for more than they say](rtp-numbers.md) | fixed |
| [A stall of RTP's network cost sound](rtp-stall-dropped-sound.md) | fixed |
| [After a stall of RTP's network, a newcomer heard talk from before its seat](rtp-stall-made-old-sound-new.md) | fixed |
| [A serial port's other line stayed raised](serial-other-line.md) | fixed |
| [A signal during a stall lost the end of a recording](signal-outran-the-recording.md) | fixed |
| [A gateway that had stalled keyed over a busy frequency](stall-taken-for-a-clear-frequency.md) | fixed |
| [Talk was lost with a rig or a gateway, and its speaker was not told](talk-lost-with-a-rig-or-gateway.md) | fixed |
| [A gateway dropped talk, and its speaker was told nothing](unaired-talk-untold.md) | fixed |
| [A restarted gateway's urgent press was taken for its last](urgent-press-after-a-restart.md) | fixed |

## The log and the ICS 309

| Entry | Status |
| --- | --- |
| [`ics309` is quadratic in the number of logs](ics309-is-quadratic.md) | open |
| [One log can be partial](one-log-can-be-partial.md) | open |
| [An alert that was raised in no call was never logged](alert-in-no-call-unlogged.md) | fixed |
| [The log named people who were never asked](approved-unasked.md) | fixed |
| [Mending a name's capitals turned its past rows into a guest's](capitals-made-a-guest.md) | fixed |
| [One damaged line of the log made a false row, and hid the rest](damaged-step-in-the-log.md) | fixed |
| [Deputies' changes were logged twice, out of order, or not at all](deeds-had-no-key.md) | fixed |
| [A log that was deleted beside a running peer looked damaged for good](deleted-log-looked-damaged.md) | fixed |
| [A short stall made the form date others' talk too early](form-dates-talk-early.md) | fixed |
| [The form listed a returner's first talk twice](form-doubles-a-returners-talk.md) | fixed |
| [The ICS 309 dropped, doubled and moved rows](form-guesses-which-rows-are-one.md) | fixed |
| [The form trusted the wrong copy](form-trusted-the-wrong-copy.md) | fixed |
| [The form trusted clocks that it had not checked](form-trusts-unchecked-clocks.md) | fixed |
| [Forms and exports left things out, and an audit passed a forgery](forms-and-exports-left-things-out.md) | fixed |
| [Late rows passed for new, and misled the ICS 309](late-rows-passed-for-new.md) | fixed |
| [The log was wrong where a call had moved, or news came late](log-across-relatives.md) | fixed |
| [After a blackout, the log did not say where a call had gone](log-after-a-restart.md) | fixed |
| [The log dated old news as new](log-dated-late-news.md) | fixed |
| [A log that had lost its end passed as whole](log-end-lost-unnoticed.md) | fixed |
| [The log erased itself](log-erased-itself.md) | fixed |
| [A log on a failed stick stopped a handover, and hid a loss](log-folder-that-takes-nothing.md) | fixed |
| [The log recovered an alert, but not its cancel, and hid what else it had lost](log-kept-an-alert-without-its-cancel.md) | fixed |
| [An alert that came with a move had no row in the log](log-loses-rows-at-a-move.md) | fixed |
| [Rows left the log, and nobody was told](log-loses-rows-unsaid.md) | fixed |
| [A crash lost a talk in progress from the log](log-lost-talk.md) | fixed |
| [The log misreported two kinds of expulsion](log-misreports-expulsions.md) | fixed |
| [A log that was put in the trash went on being written there](log-moved-away.md) | fixed |
| [A little damage hid the log, or ended it](log-one-bad-file.md) | fixed |
| [The log said untrue things](log-untrue-rows.md) | fixed |
| [A lost file of an earlier release's log was not noticed](old-log-file-lost.md) | fixed |
| [Logs of 0.2.0 called a revoked device verified, and lost its callsign](old-logs-miss-a-revocation.md) | fixed |
| [One cancel stood twice in the log and on the form](one-cancel-stood-twice.md) | fixed |
| [A returner had no rows after a hang-up or a blackout](returner-without-a-record.md) | fixed |
| [A later revocation rewrote the log of a vote](revocation-rewrites-the-log.md) | fixed |
| [The tables put an apostrophe into positions and telephone numbers](tables-alter-texts.md) | fixed |
| [A turnover hid what the log had lost, and a live copy read as damaged](turnover-forgot-losses.md) | fixed |
| [One urgent press was logged twice](urgent-press-logged-twice.md) | fixed |

## Disks and upgrades

| Entry | Status |
| --- | --- |
| [Two builds shared a call, passed no alert, and did not say so](builds-that-cannot-exchange-alerts.md) | fixed |
| [Confirmed, but not synced](confirmed-but-not-synced.md) | fixed |
| [Agreeing to one loss agreed to any](consent-to-another-loss.md) | fixed |
| [Mending a damaged card deleted notes](damaged-card-costs-notes.md) | fixed |
| [A damaged card handed its calls to the next one](damaged-card-hands-over-calls.md) | fixed |
| [A leave, a hang-up and a vote were confirmed before they were saved](decisions-confirmed-unsaved.md) | fixed |
| [A disk that hung wedged a call that said it was live](disk-that-hangs.md) | fixed |
| [After a failed sync, the log and `enrol` trusted what memory held](failed-sync-trusted.md) | fixed |
| [A peer whose file had been updated could start nothing](file-replaced-under-a-peer.md) | fixed |
| [A full disk forgot a bar and a `leave`](full-disk-forgets.md) | fixed |
| [A failed change of card had already deleted the calls, and a failed End shift kept the card](handover-half-done.md) | fixed |
| [A confirmed `leave` was undone by a restart](leave-undone-on-a-full-disk.md) | fixed |
| [`listen --unmute` was confirmed before it was saved](level-confirmed-unsaved.md) | fixed |
| [A peer did not start on a disk with no free inode](no-inode-for-the-socket.md) | fixed |
| [Under Wine, a file that had been renamed was taken for moved](renamed-file-taken-for-moved-on-windows.md) | fixed |
| [Views and recordings went into files that had been moved away](saves-into-a-moved-file.md) | fixed |
| [A second `board` succeeded though its watch was still unsaved](second-board-hid-an-unsaved-watch.md) | fixed |
| [What was shown or confirmed was not saved](shown-and-not-saved.md) | fixed |
| [SIGTERM said that it had hung up, with the disk still behind](signal-outran-the-disk.md) | fixed |
| [A stale spare erases a notice](stale-spare-erases-a-notice.md) | fixed |
| [A stalled disk hung `leave` and `notice`](stalled-disk-hangs-commands.md) | fixed |
| [A clean stop forgets a revocation](stop-forgets-a-deed.md) | fixed |
| [Tickets kept version 5 beside wire 6](tickets-kept-their-version.md) | fixed |
| [A crash hung up the call that the person had joined, and kept a call of one](two-calls-of-one-family.md) | fixed |
| [One unreadable file stopped the peer](unreadable-file.md) | fixed |
| [Small faults between two releases](upgrade-in-between.md) | fixed |
| [The upgrade judged guests anew, and wrongly both ways](upgrade-misjudged-guests.md) | fixed |
| [A home of 0.1.0 that was upgraded on a full disk was off the air](upgrade-on-a-full-disk.md) | fixed |
| [The upgrade could strand a home](upgrade-strands-a-home.md) | fixed |
| [One who upgraded with a team could be left alone](upgrader-left-alone.md) | fixed |

## The lab, the checks and the manual

| Entry | Status |
| --- | --- |
| [The checker excuses every reader who restarts and moves](checker-excuses-every-restarted-mover.md) | open |
| [Open: some seeds of the search leave somebody outside](outside-for-over-ten-seconds.md) | open |
| [What still leaves people stuck, where links have room](stuck-without-a-full-link.md) | partly fixed |
| [Alarms of safety that had been set aside](alarms-of-safety.md) | fixed |
| [The checker took four kinds of rightful move for a minority's](checker-and-an-unsaved-successor.md) | fixed |
| [The checker saw neither what the removed played nor what a minority did](checker-blind-to-secrecy.md) | fixed |
| [The lab passed faults, and failed runs that no design could pass](checker-looked-away.md) | fixed |
| [The checker did not see a scout's yes](checker-missed-a-scouts-yes.md) | fixed |
| [The checker demanded audio for somebody who had been voted out](checker-owes-the-voted-out-audio.md) | fixed |
| [The checker took any recovery for proof of a stay](checker-took-any-recovery-for-proof.md) | fixed |
| [The test of a damaged record failed by chance](damaged-record-test.md) | fixed |
| [The checker took a return through a closing for a leak](dropped-follow-a-closing.md) | fixed |
| [The check from outside raised false alarms on a full disk and on full cores](false-alarms-on-full-cores-and-disks.md) | fixed |
| [Five failing seeds that were the lab's own](five-alarms-of-the-lab.md) | fixed |
| [The checker demanded two kinds of audio that must not be sent](gaps-that-the-checker-must-allow.md) | fixed |
| [An alarm at a signer who went back to its channel's call](going-back-on-a-channel.md) | fixed |
| [Faults of the lab that looked like stuck calls](lab-demanded-too-much.md) | fixed |
| [The checker took a leaver's new key for a seat that nobody had asked for](leaver-rekeyed-false-alarm.md) | fixed |
| [The checker took a seconded move for an unasked one](move-seconded-across-splits.md) | fixed |
| [`no_multicast` filled its radio on its own seed](no-multicast-fills-its-radio.md) | fixed |
| [The checker said that a note was sent under an older view](note-sent-under-an-older-view.md) | fixed |
| [The checker took a tie for knowledge of a notice](order-in-the-instant-of-a-notice.md) | fixed |
| [The lab told a returner to stop talking before its wait could end](returner-told-to-stop-talking.md) | fixed |
| [A test of the gateway failed when `rigctld` reset its connection](rigctld-resets-a-tests-connection.md) | fixed |
| [Two tests of gateways waited for an event that they had thrown away](test-missed-a-gateway-s-first-event.md) | fixed |
| [The check from outside raised two false alarms, and one of its rules hid a real one](two-false-alarms-from-outside.md) | fixed |

## Code that was not taken

Each is against the code of its day: [closing-ended-a-crossing](closing-ended-a-crossing.patch), [late-envoy-was-left-to-a-failed-one](late-envoy-was-left-to-a-failed-one.patch).
