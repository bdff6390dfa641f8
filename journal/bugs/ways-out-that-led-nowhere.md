# Ways out of a frozen call led nowhere

Area: merging. Status: fixed.

**Found by** the trial of a deployment, and the work on the minority.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A cut-off member who held a bar regrouped towards a call that seated the barred device. She was told "Carrying on", and then heard nobody and was shown nothing, for good if the others said no | The move waited, unseen, for that call to take over her bars | A move that a person asks for does not wait. She enters as any newcomer with a bar does: her microphone is withheld, she is told why, and the people are asked |
| She left a cut-off call and joined again. She was heard, but `status` and `hearing` showed nobody | The leave was taken back, so no new view came, and the program waited for one. In a call by ticket the leave was never taken back, and she stayed silent until the heal | Any leave that cannot be recorded is taken back once she asks again, and the view is reported afresh |
| She regrouped towards a call whose only member had just died, and nothing happened | The attempt lapsed | Whoever finds nobody to follow for 3 s starts a call. Giving up after 1.5 s froze a call whose seat was on its way over a slow radio (search seed 1309) |
| `regroup` was refused 80 ms after the offer, at a heal | Those who had moved still answered in the old call, and seemed a quorum until their status came | An offer that was shown holds until a quorum has lasted 900 ms |
| `regroup` claimed success before anything had happened, and on a device that had lately merged | It answered at once, and took any recent move for its own | It ends when the peer has moved |
| A restarted member's screen said "No call yet", though the others' new call was on offer | A channel with nothing to report is hidden, and an offer did not count | It does |

The second looked like a fault of media, but the simulator played every frame on a channel.

**Tests.** `web/tests/desk.test.js`, `crates/lab/tests/channels/left_out.rs`, and `whoever_leaves_a_cut_off_call_and_joins_again_hears_those_in_reach`.
