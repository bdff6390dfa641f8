# Junk cost a handshake for each gate

Area: secrecy. Status: fixed.

**Found by** the review of secrecy and the guards.

**Seen.** Junk that began like a knock took 80 µs at 13 gates, which a long name has. So 45 Mbit/s of it would
fill the thread that carries the audio.

**Cause.** Only Noise could tell which gate a knock was for, so each was tried.

**Fix.** A call may try 8,000 handshakes a second. Past that, each knock is tried at one gate, drawn by chance.

**Test.** `a_flood_of_junk_knocks_costs_one_handshake_each_and_real_ones_still_pass`, which counts allocations.

**Cost.** During a flood a real knock may have to be repeated about once for each gate.

**What that fix broke.** One host that replayed a real knock used up all the tries, and other hosts' knocks then passed only by chance
(`a_noisy_socket_or_host_starves_nobody_else`). A host now has half of them at most.

**Failed try.** Ending a knock with a short hash of its gate and ephemeral key brought junk to 4.5 µs at no cost to
real knocks. But the last release could not read such a knock, and a team upgrades one device at a time.
