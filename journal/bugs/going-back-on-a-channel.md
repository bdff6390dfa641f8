# An alarm at a signer who went back to its channel's call

Area: testing. Status: fixed.

**The checker's fault, by reading, and mended there.** It was judged by a model that wrote neither side.

**How it showed.** Seed 1000770001087 broke `minority`, on a build with changes for thin links that this release lacks. It holds here.

Peers 1 and 4 restart on old disks, hang up, and ask for the channel again, which leads them to its call. They close that at their old view, and then learn that it has gone on.
A split takes the successor's quorum, and peer 4 goes back to the call, with no vote.

**That is the rule** for [a closing at a past view](../../docs/design/membership.md#restarts), and the checker's list of exceptions has it too. The person had asked for that very call.

**Why the alarm came.** `Consents::advance` keeps a consent through a closing only if it came from a restored record, a seat or a ticket. The hang-up had spent the record's.
The new one came from the channel's answer, which is a `Moved`, and so was spent at the closing.

**The mend** keeps that one too, for a signer with a first seat, as a ticket's is kept. `so_does_the_answer_that_has_led_a_seeker_to_that_call` has forgeries in which somebody goes back who never asked, or never signed. The seed's build is gone, so it was not played again.
