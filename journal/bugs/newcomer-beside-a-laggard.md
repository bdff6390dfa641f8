# A member lacked a view for three seconds, beside the newcomer whom it had seated

Area: membership. Status: fixed.

**Found by** `left_call_gains_a_companion`, on seed 6, once an alert had grown by seven bytes and dealt new luck.

**How it showed.** A member missed 1,640 ms of somebody on its own radio.

**Cause.** The view that seated the talker was lost on a full backhaul, and so was each answer to a fetch. The talker had that view, and multicast under its key. But a member asks only those to whom it has a link, and it had none to a newcomer.

**Fix.** In a call of up to 16 that is led from another site, a member who has been behind for a second knocks where such a multicast comes from. It fetches from whoever answers with a later view, and checks the chain as always.

**Test.** `a_member_gets_the_view_that_it_lacks_from_the_newcomer_beside_it`, in `stuck`, is a milder case. Without the fix the view comes after 1.5 s on three seeds of four, and with it after 1.2 s.
The test first allowed 3 s, and passed without the fix.

**Wrong guess.** That the knock alone would do. A stranger ranks last among the sources, and the next fetch was a second away.

**Cost.** Up to three knocks a second from such a member. A large call is left out, since a whole camp would knock at once.
