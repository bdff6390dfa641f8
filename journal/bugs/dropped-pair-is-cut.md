# A cut between two who are dropped loses a word

Area: transport. Status: open.

**Open. Found by** the fault search, on seed 1000002015840.

**How it shows.** Peers 1 and 2 have been dropped, and do not know it yet. They come back in reach of the rest just as they are cut from each other,
peer 2 presses, and the leader restarts. Peer 1 misses 740 to 780 ms on each of eight seeds. The links take 70 ms, with no loss and no cap.

**Likely cause, not proven.** Only members are relayed for, and the others' view seats neither of the two.

Two more seeds lose a dropped talker's words in the same way, with no cap and no radio: 1000002008526 (680 ms) and 1000002007397 (580 ms).
In the timelines of the marked test and of the last of these, the gap ends with the view that seats the talker again. A relay passes on nothing from or for a guest's link.

**Wrong guess.** That the restart of the member between them was enough. Three seated members with the same cut and restart keep every promise on eight seeds.

**Fix.** None was tried. It would have members relay for a device with no seat, which changes every heal.

**Test.** `dropped_pair_is_cut` in `found`, marked. [A returner with one door](returner-with-one-door.md) is apart for much longer.

**Other leads,** from the same search:

| Seed | What shows | What is known |
| --- | --- | --- |
| 1000002016491, 1000002011458 | Gaps of 1.8 and 2.3 s after both ends move | [The known kind](movers-lose-each-other.md): whoever stayed put is still joining |
| 1000002017668 | A late key, on 6 seeds of 8 | Most likely a false alarm. The peer is cut off from its call, and reaches only one that has regrouped. The checker's `served` does not ask which call serves it. The checker was left as it is |
| 1000002019432 | A key that is 3.3 s late | Both members move, and one restarts. Not traced further (`co_movers_miss_a_key`, marked) |
| 1000002007446 | A gap of 800 ms at a heal | The talker has just gone on in a regrouped call. Not traced further (`regroups_as_the_cut_heals`, marked) |
