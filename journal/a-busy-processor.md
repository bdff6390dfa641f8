# Sixty who all talk, on eight cores

Area: speed. Status: decided.

## The problem

`checks/outside split_33_27_on_a_channel` broke promise 5 on eight cores, and held on sixteen. The guess was plain waste. That was half of it.

All runs here had eight cores of a virtual machine whose other 24 were full, and most were profiled or traced. So they vary widely.

| Cores in use, with sixty talking, by `perf` | |
| --- | --- |
| Ed25519: each of 750 multicasts a second is checked by 59 listeners | 1.75 |
| Multicast DNS | 0.3 to 1.3 |
| The kernel | 0.9 |
| All else, in which no function passes 2% | 2.4 |

## The waste

**Multicast DNS.** The library repeats its query at doubling gaps, and goes through its whole cache for every packet. A peer that knows twelve others now stops after its second query,
and listens. That cost fell to under 0.1 core within three seconds of the last start. While peers start it is still 0.8.
A responder of our own would remove that too, at about 230 lines that must be right on three systems.

**A wake for every multicast.** Unicast audio has long waited for the peer's own beat, but the groups' sockets were in the prompt lane, because they bring votes too.
Above 200 datagrams a second they now count as unhurried. During the split the call went from 3.7 and 4.1 cores to 2.7 and 2.6. Two filtered sockets for each group would keep votes prompt, and double the kernel's copies.

**Signatures were left.** A check takes 30 µs with AWS-LC, 33 with `ed25519-dalek`, and 17 in its batches of twelve. Batches would need the links to take a whole wake's datagrams at once.
A tag for each listener would add 472 bytes to every multicast. Longer bundles would make four losses in a row a gap of 600 ms.

## The false caps

With a third less CPU, the gaps were as long as before. In one run 25 listeners each missed the same 560 ms of one talker, while half of the cores were idle.
That talker believed in an uplink of 102 kbit/s, and ten others came to believe in caps.

| What passed for a queue | Change |
| --- | --- |
| The kernel's date of arrival was believed for 100 ms, and a starved peer took up to 450 between reads | It is believed for 500 |
| Multicast was dated by when it was read | A crowd's is dated by the kernel |
| What a peer decided early in a long wake bore that time, and left at the wake's end | The lag is counted from the start of the wake |

| Build | Longest gap of each run, ms | Peers with a false cap |
| --- | --- | --- |
| Before | 549, 510 | Not traced |
| Fewer queries | 321, 859 | Not traced |
| And fewer wakes | 704, 474, 1,592 | 11 in the last |
| And true dates of arrival | 1,315, 740 | 14, 8 |
| And the whole lag of a wake | 529, 452, 586 | 0, 0, 1 |

We had expected the dates to be the cause, since the receivers were the ones who spoke of waits. They were telling the truth: the datagrams had left late.
