# A press on an offer did too much, or nothing

Area: screens. Status: fixed.

| Found by | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| The fault search, as a break of `minority` | An ordinary press opened a new call on a channel, beside a frozen one | A wiped device had a view and no record, and was offered a successor. Its press asked to follow, but without a record `regroup` opens a call | Only a device with a record takes an offer. One without is led on as a newcomer | `press_opens_a_call` in `found` |
| A tester of the client, with real processes | If either side stalled for 0.6 s, the press that should follow a regroup was void, and its siren lost | On a channel that attempt ended at the first `NoCall`, half a second in | It gets 3 s, as Regroup does, unless another call is on offer | `a_press_follows_a_regroup_though_the_regrouper_stalls` in `channels` |

**Cost.** A press towards a call that has gone keeps trying for 3 s.
