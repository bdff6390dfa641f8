# A cap that was only the processor

Area: transport. Status: decided.

## The problem

`checks/networks airtime_no_multicast` restarts the one talker of 30, waits 4 s, and counts packets for 10 s. The limit is 150 a second. It mostly saw 130 to 138, and
once 161. Beats take 120. The rest is what the restart leaves behind, and above all ARP: five seconds after a host first answers a neighbour, Linux asks for that
neighbour again. So each pair that meets at the restart adds two packets to the count, and about 95 pairs break it.

## What was wrong

The first guess was the search for a bridge, since a talker's death starts it. That was a part, and the smaller one. With that part mended the check saw 186, 141, 137, 137, 138
and 159, beside eight busy loops on four cores. A tap then showed 298 and 556 ARP packets in runs in which nobody had asked everybody.
Logging the first frame between each pair named the sources:

| Source | New pairs in one run | Mend |
| --- | --- | --- |
| The hub sent the view down trees | 73 and 208 | Below |
| A listener took a busy neighbour for a parting, and asked everybody. Its round held a challenge, which all echoed | 27 for each such listener | In a large call, a round to a stranger holds no challenge. Nobody replies, so nobody asks by ARP later |
| Listeners who had met a queue asked two new members in each round | Up to 147 | The same |

The hub used trees because it believed in a cap. The kernel dates arrivals, so a paused receiver does not spread marks. But a sender that loses its processor in the middle
of a burst does, just as a thin uplink would. A talker was fooled in the same way, and sent its voice through forwarders on a bare switch.

The driver now tells the controller how long each burst took to hand over. A train is left out if that explains half of its spread, and is longer than the cap that is believed would take.
Trees showed in 4 of 7 starved runs before, and in none of 8 after. The simulator never calls this.
Beside eight busy loops on four cores, the check then saw 135, 138, 135 and 137.

## Options

- **A longer wait before a neighbour counts as parted.** Not built. It would not have touched the trees.
- **Leaving out every train that took over some milliseconds.** Not built. A slow tablet would never find a true cap, or see one lift.
- **Trees of a fixed shape.** Not built. A grid of 30 still has 135 pairs.

Writing the test for bare rounds showed another fault: a relay never proved the address of a listener whom it had not met, and an unproven address gets 2 kB a second. It now challenges with what it passes on.
