# Room for 1,024 seats

Area: membership. Status: decided.

## The problem

A set of seats was a `u128` and a seat's index a byte, in votes, bulletins, multicast and key ids. Calls of several hundred
are wanted, and each change of the wire makes a whole team upgrade at once. Version 3 was due anyway, so the room is made now. The limit stays 128.

## Sets of seats

| Encoding | Bytes for 4, 8, 60, 128 and 1,024 seats | Against |
| --- | --- | --- |
| A length, and then the bits | 2, 2, 9, 17, 130 | The smallest calls pay a byte in each signed bundle and certificate |
| **One varint of any length** | 1, 2, 9, 19, 147 | The largest pay an eighth more |

The varint has the bytes that the `u128` had. So the change could be checked exactly: `every_step` and `leader_dies` gave the same timeline of packets as 0.3.0.

A trial kept 128 bytes for each set in memory, and media copies sets for every frame. Now the width follows `MAX_MEMBERS`, and a test runs the type at 1,024.

## Key ids

SFrame leaves out an id's leading zeros. Sixteen bits of seat at the low end would cost every frame of every call a byte.
So the seat's high byte stands at the top. Seats from 256 on pay five or six bytes a frame for that, and only while they speak.

## Bulletins

A byte for each seat fits no datagram beyond about 700. The trial deflated them, which adds bytes in a small call and work at each beat.
Runs never cost more than a byte a seat, and 1,024 seats of which 32 differ take under 100 bytes. A list in which neighbours always differ would still not fit.

## Does it work?

A scratch build raised `MAX_MEMBERS` to 1,024, with `MAX_LEAVES`, `MAX_TREE`, `MAX_SHARE`, `MAX_ADDRESSES` and the lab's two limits. In the simulator, 300 members with two talkers
on links of 10 ms dropped seat 280 and admitted a newcomer in 66 ms. All 241,766 frames were played. That is one run, with no loss.

The checker failed it, since its own reader of certificates still takes a `u128`. The lab's records also keep an audience as bytes, and its
`DRAW_SHIFT` would take a high seat for a drawn key. Those must be widened with the limit. `MAX_BUNDLE` must then leave room for a longer set, and `MAX_PATHS` and `MAX_DROPPED` want raising.
