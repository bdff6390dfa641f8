# Leaders made way for each other, and nobody was seated

Area: membership. Status: fixed.

**Found by** a reviewer (a model), in the trace of seed 7 of `six_regroups_at_once`. It was never released.

**How it showed.** Several members had hung up and asked again behind a split. The lead then passed from one to the next for over four seconds, and a join waited for 10.6 s.

**Cause.** Each one's seat named an ended stay. That took a new seat, which a leader cannot give itself.

**Fix.** [A seat changes its stay in place.](../a-stay-changes-in-place.md)

**Test.** `a_whole_call_that_takes_its_hang_ups_back_keeps_its_seats_and_its_leader`.

**Cost.** One more kind of act. Against 0.8.0, still one view after a hang-up that is taken back.
