# A cut between two who are dropped loses a word

**Open. Found by** the fault search, on seed 1000002015840.

**How it shows.** Peers 1 and 2 have been dropped, and do not know it yet. They come back in reach of the rest just as they are cut from each other,
peer 2 presses, and the leader restarts. Peer 1 misses 740 to 780 ms on each of eight seeds. The links take 70 ms, with no loss and no cap.

**Likely cause, not proven.** Only members are relayed for, and the others' view seats neither of the two.

**Wrong guess.** That the restart of the member between them was enough. Three seated members with the same cut and restart keep every promise on eight seeds.

**Fix.** None was tried.

**Test.** None yet. `muster lab search --seed 1000002015840 --toml` prints the scenario.

**Other leads.** These seeds' scenarios also fail under most other dice, so they are good places to start. Neither is traced.

| Seed | Gap | Fails on |
| --- | --- | --- |
| 1000002016491 | 1.7 s, after both ends move | 8 seeds of 8 |
| 1000002008526 | 680 ms, at a one-way cut | 6 of 8 |
