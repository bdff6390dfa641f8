# A bridge comes back, and a move is one device's fact

Area: transport. Status: decided.

Only the last section is in the product. The rest is built, and waits: see [thin-waits.md](thin-waits.md).

Two mends of paths each have a directed test. They are part of [the larger patch](thin.patch), and also stand [by themselves](a-bridge-comes-back.patch). They deal 17 of 30 hard seeds anew, and on 60 they leave control and failures as they were.

## The search does not notice a member who is back

Three who talk all lose each other for a second. One then reaches both the others, who miss each other for up to 6 s more. Their rounds had become a second apart, and then ended. Their streams
never paused, so neither was checked again.

The rule: when a member who has been lost for 600 ms is heard directly, every search that audio waits for begins again, 70 ms later. Those who come back together are heard by then, and cost no round.
The directed scenario, `bridge_comes_back`, broke `time` on eight seeds of eight, and with the patch on none.

It does not help where nobody sends to the bridge. In seed 1000900010355 two talk, the rest are silent, and the heal is found after 2.6 s.

## Each call finds a move by itself

Two who move together need a third to find each other. A side call of those two has none, though their channel finds them within a round trip or two. A device has one socket, so an address that
one call has proven is a hint for its others. The patch keeps the latest moves in the controller, which all calls share. A link that was proven at the old address takes the new as it would from
a bulletin: unproven, challenged on first use, with the old in reserve. Only members' links give such hints.

In `co_movers_in_a_side_call` the worst gap was a second or more on eight seeds of eight, and with the patch there is none.

On 22 seeds that had failed at paths, with three sets of dice each, the two rules took `time` from 32 to 28, which may be chance. Over half of those failures are moves of which the lab tells no mover.

## A queue that passes for a cut

- **Landed.** On one radio of 56, a vote's burst made three listeners late. The talker found a bridge for them, checked every stream, and moved all onto relays, which kept the radio full. A talker at a site of over 12
  now guesses no relay for 280 ms after a quarter of its listeners have begun to miss it. On 16 seeds of `expel_no_multicast` lost frames went from 1.67% to 1.33%, and `time` from one to none.
- **Not landed:** [asking the whole call last](a-site-that-answers.patch), for a listener at a site of which two others answer. On 32 seeds of `camp_and_rest` lost frames went from 0.84% to 0.41%, but
  the same seed still broke `time`. Asking that listener again directly passed that seed and broke another, which is only dice. The cause is earlier: envoys who had not confirmed the end of one talk count as failed at the start of the next.

## Told late of those who are apart

A member learns that others are apart from two sightings at the introducer, 4 s apart. The device that is cut off was told first, and then went back to asking once a turn, so a member whose own first look came late
waited for that turn: 25.4 s on one seed of eight, and 22.7 on another. A device now goes on asking for 19 s after it first sees others apart. On 16 seeds everybody is told within 19.5 s.
