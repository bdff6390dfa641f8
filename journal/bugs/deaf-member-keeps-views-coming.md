# One deaf member has the rest depose their leader for good

Area: membership. Status: open.

**Found by** a tester (a model), with real processes: in 3 runs of 3 on `e15eb83d`, and 2 of 2 on `b0ae8d40`.

**How it shows.** In a call of five, one member's packets still leave and none reaches it. It is dropped. Every 2.6 s after that the four others report `stalled`, take the lead from a healthy leader, and write a view with the same seats.
There were 57 views in 150 s. Calls of 7 and 16 did the same, with no gap over 260 ms. A cut both ways gave no view in 35 s.

**Cause,** by reading. The deaf member goes on knocking, and `may_enter` rightly holds it back. `knows_of_outsider` means to excuse such a knocker, but asks only whether its link was ever in touch, as a former member's was before the cut.
So the call is stalled 2.5 s after each view, and every follower suspects the leader.

**No fix was tried.** The one to try asks that the link was in touch lately, as `may_enter` does.

**Test.** `the_views_come_to_rest_beside_a_member_who_sends_and_hears_nothing` in `crates/lab/tests/traps/stalls.rs` is expected to fail. Its scene gave six views in 15 s on each of twelve seeds, and none with a cut both ways.
