# Multicast that stops just after a stall is given up late (open)

Area: transport. Status: open.

**Found by** `multicast_stops` in `checks/faults`, on a machine that was short of processors.

**How it showed.** Gaps of 827, 866, 2,552 and 3,009 ms in four such runs. In the one whose record was read, all ten had lost about 250 ms together just before multicast stopped.
Eight runs under less load had at most 358.

**Cause,** by reading. The stall is taken for a queue. Until that is believed to have gone, listeners do not complain and a talker counts no no, since a packet for each listener would fill the radio.

**No fix has been tried.**

**Test.** `multicast_stops_after_a_stall` in `found`, which is marked. It has gaps of 660 to 820 ms on eight seeds of eight.
