# A seat changes its stay in place

Area: messages. Status: decided.

## The problem

By [the rules of a stay](rules-of-a-stay.md), a member whose seat names an ended stay asked for a new seat. A new seat is a new MLS leaf, and nobody can commit the removal of its own. So a leader made way.
It said so only while it led, so an heir in the same state looked fit, and made way in its turn. On seed 7 of `six_regroups_at_once` the lead went through four members in three views that seated nobody.
[The rule had taken](pinned-seeds.md) that scenario from 47% to 62% of seeds that break `progress`.

## The options

The counts are of seeds 91001 to 91300. The first four rows were measured earlier.

| Rule | Break `progress` | |
| --- | --- | --- |
| Before the rules of a stay | 155 | Texts go to the wrong readers |
| The leader makes way | 184 | |
| Heirs rank last too | 190 | |
| Nobody makes way | 164 | A leader's seat names an ended stay for as long as it leads |
| The leader makes way only when nothing else waits | Not built | It misses each text of that time, and a busy call is when texts are written |
| **An act renames the stay. This was taken** | **155** | |

## Why the act

The new seat was never needed. The member has its key, its leaf and its vote, and only four bytes of its seat are wrong. `Act::Restay` is signed by the device, and names the seat and both stays, so it applies once.
Any proposer can take it, its own too. It also voids the leave that was taken back, which names the old stay.

That deleted the leader's making way, and the one case in which a request with `Purpose::Bring` replaced a seat. It also beats the row in which nobody makes way, probably since the others' new seats are gone too: each needed a Welcome, and left its member with no key if the leader died.

Four who all take a hang-up back behind a split needed four Welcomes and a handover after the heal. They now need none.

## What had to follow

- **A seat that differs is no longer always a new seat.** The renewal of leaves compared whole seats, and would have taken an old leaf for fresh. It and the installing of a view now compare `since`.
- **How long a reader has had its seat** starts again with the stay, or it would claim a text from the time of its hang-up.
- **The checker** dated a stay by the view that gave the seat. It now takes the first view in which that seat named it, which is the same view in every run of the older code.

The tests are `a_whole_call_that_takes_its_hang_ups_back_keeps_its_seats_and_its_leader` and `a_seat_changes_its_stay_once_and_that_voids_its_leave`.
