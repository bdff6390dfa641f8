# Checks that could hide a fault

Area: testing. Status: measured.

## The problem

A reader of the checks of 0.7.0 named five that could pass a real fault, and tried the first: a record that was doctored to hold a crash printed BROKEN, and CI's lane exited with 0.
All five had one shape. Each listed what *counts*, or excused a whole promise, where it should have listed the one thing that is excused.

## What changed

| Check | It passed | Now | Shown by |
| --- | --- | --- | --- |
| `checks/outside --safety` named six topics that decide | A crash, a minority's expulsion, a lost note, a wrong row | It names the one topic that does not, `time`. A new topic decides by default | The doctored record exits with 1, and with 0 under the old rule. The twelve stories hold |
| The outside checker took a view's time from the program's own log | A leak or a minority's view, if the log dated it early enough | A log is believed for 1 s before the view's report, unless the record shows a stop or a bad disk | Two new forgeries. Each is caught in four of the twelve stories, and in none without the limit |
| Four slices of the search excused eight seeds for `progress`, and the slice with guests excused all | A note that never came, and any number of stuck calls with guests | No lost note is excused. Three seeds of 250 may be stuck, and seven of 130 with guests, of which two may stop early | The slices hold. No sabotage was run |
| Any yes that a scout signed counted towards a bar | A scout that says yes for no reason | [Each unasked yes needs a cause](bugs/five-alarms-of-the-lab.md) | A forged record |
| Two wide marks, on `left_call_gains_a_companion` and `quiet_81_no_multicast` | A gap in the first 1.5 s of the one, and any gap or late key in the other | **Not changed** | |

The bounds on stuck seeds come from the search's rates at 0.7.0: 0.3% without guests, and 2.9% with. By those rates a new roll of the dice passes each about 98 times in 100, so they catch only a rate that has grown severalfold.

## What is left

The two marks excuse real faults of full links, which this release has yet to work on. Narrowing a mark to the seconds that today's nine seeds show would pin luck: the next change of timing moves the gap.
They go when thin links and full radios send less.
