# Who stays stuck with guests and revocations

Area: testing. Status: measured.

Seeds 100000101000000 to 100000101002499 were played, up to 12 peers: 1,814 runs, of which 36 broke `progress` first (2.0%). Thirty timelines were read. Seeds are given by their last digits.

| Runs | Kind | What was done |
| --- | --- | --- |
| 10 | A channel has no call. A card holder waits there, and is asked by guests for a ticket that it cannot give (83, 618, 715, 922, 935, 1060, 1450, 1453, 1751, 2471) | To invite now opens an empty channel. These hold, though 1453 and 2471 were not shown to hold for that reason |
| 3 | A closing needs the signature of a revoked device with no record, which the door sends away (66, 1084, 1178) | It is told to proceed, and gets no seat. 1084 still fails |
| 1 | It needs that of the newcomer of an unfinished vote, who asks with a cancelled ticket (74) | Whoever must sign is met |
| 4 | A card holder has no address for any of the guests who are the call (548, 660, 960, 1649) | Nothing. The lab gives out only card holders' addresses, where a LAN shows all |
| 6 | A frozen member is told that nobody answers, or is cut off, and the lab's people regroup only at the end (11, 23, 100, 1242, 1356, 2254) | Nothing. In some all have moved, and in others the missing voter is revoked |
| 3 | Nobody in reach may give a ticket, or none has a call (986, 1374, 1873) | Nothing |
| 9 | Not sorted | |

| Fresh seeds, up to 12 peers | Played | `progress` | Share |
| --- | --- | --- | --- |
| Before, from 100000101000000 | 1,814 | 36 | 2.0% |
| With these mends, from 100000102000000 | 1,445 | 16 | 1.1% |
| With the changes for thin links too, and the two mends of safety, from 100000103000000 | 1,309 | 22 | 1.7% |

**The aim of 0.5% is missed,** and the builds did not play the same seeds. Of the first 36, the twelve that were mended hold when played again, and so does seed 74.

**One more kind showed in the second search** (713 and 946, and 2254 above). A revoked member learns of its notice from a relative, ends its call at once, and so freezes a small one.
A *warned* device keeps its vote for that very reason. The mend would be for `put_out` to tell the person, and then hang up unseen, as a branch that is let go does. It would deal most runs with a revocation anew, and was not built.

**Opening by invitation is a small gain for people.** The page already offered to open the channel, and the lab's people never tapped that. `muster invite` failed there.
It opens only where the device has swept and found no sign of any call, as a second waiting colleague would have had it do.

**A wrong guess.** Seed 74 looked like the revoked leader's doing. But nobody in that call had the notice.

## Alarms of safety

| Seed | Alarm | Cause |
| --- | --- | --- |
| 100000093000304 | `minority`: a call opened beside a frozen guest | The checker's. No packet passed between that guest and either card holder, since neither had the other's address. It now owes a search only for a guest whom somebody in reach has met. That took three tries: on 100000102000263 the guest had moved since, and on 100000103001669 the one who had met it had lost its disk |
| 1776 | `secrecy`: the barred is heard | The lab's. A `revoke` step had people vote no on a device that was barred already, which rightly lifted the bar. The checker knows of no lifting |
| 100000102000657 | `secrecy`: a leaver read a text | The checker's. The reader had asked again, and its minority had taken the hang-up back, while the majority had recorded it. It was on the air with the author |
| 100000102001611 | `one_view` | [A thief's false list](bugs/false-successor-with-a-known-id.md), by reading: for a remote ancestor, after a hang-up. The build with that mend plays this seed otherwise |
| 2331 | `integrity`: a text out of order | Its author had struck a reader who had hung up. A relative still seated the old stay, so a holder passed it on. The board puts it in its place, and the checker now allows that. **But the count went on naming that reader as lacking it,** which is mended |
| `left_call_gains_a_companion`, 7, with the changes for thin links | `integrity`: a count of 4 for 5 readers | The product's. After a move, the author struck a reader because the winner listed its *earlier* stay. It now waits, if it has seen that stay end and not the text's |

The last one's directed test passed twice without the fix: a scout teaches the winner the new stay before anybody moves. It needs a winner that was frozen, and so still seats the old one.

## Left as they are

**`cut_off` for a moment.** A member of a small call is told so as soon as somebody waits for a seat, and a needed voter has missed a beat and a probe. A stall of 0.6 s does that.
Until the voter is back nothing tells it from a death, and the early word is what gets a newcomer told within 3 s. A second model agreed that it is true at that moment, but not that Regroup should be on offer then. So the README lists it.

**Bare pipes that loop** have [no fix in the peer](bugs/bare-pipes-loop.md), as two developers have found. A third read that, and has nothing to add.
