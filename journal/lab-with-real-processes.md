# Faults on real processes, without root

Area: testing. Status: decided.

The lab must delay, cut, kill and black out real processes without `tc`, namespaces or a device
mapper, for thousands of peers and on several machines, and must not itself be what is measured.
Only the chosen designs were built; the others were set aside on the arguments given.

## Who holds a delayed datagram

- **A router process.** One thread would carry all 177,000 frames a second of a full call, and every
  peer would see one source address.
- **The sender.** A SIGKILL would then destroy the last 25 ms that it sent, and a SIGSTOP would
  freeze them. "The leader dies having told half the call" could not be staged.
- **The receiver**, told the time of arrival by the sender. Chosen.

The price is a second wake for each datagram. While a peer holds anything, it therefore stops
watching its socket: nothing new can fall due sooner than the shortest delay of any link. With 60
members all talking, a played frame cost 15.7 µs of CPU on perfect links and 19.4 µs at 25 to 35 ms
and 1% loss (one run each on a busy machine, the second under `perf`; the second also sent 0.41
packets a frame against 0.33, so the wrapper is only part of the difference).

## A power loss on a real file system

Keeping unsynced writes in memory would make every SIGKILL a power loss, and would hide real writes
from the CPU figure. So writes go through, the peer notes how to undo them until they are synced, and
the lab undoes a random part after the kill.

## Several machines

A director on every host, fed the same notices, would drift apart at the first cut, because churn
depends on who is on the air. So there is one. It does no I/O, which made surviving its machine's
power loss cheap: its inputs are journalled and given to it again.

Tried with 60 members under churn, on four network namespaces joined by a bridge, with SIGKILL of a
host's lab standing in for a power loss:

| Done from outside | Result |
| --- | --- |
| 33/27 cut for 8 s | Broken until the checker was told of the cut; then every promise held |
| One host lost for 5 s | Held when run alone. Broke `time` beside two other such runs on a saturated machine |
| The first host, with the leader, lost for 5 s | One gap of 560 ms, in that same crowded batch |
| All hosts lost for 5 s | Held; everybody was on the air within 0.7 s of the restart |
| One host lost for good | Held |

The cut showed a fault in the lab: two peers took 11.8 s to be "on the air". They had come back just
as the cut healed, when the hosts had not yet found each other again, so the director let them stop
talking before the far side had heard them. It now renews recent waits when a host returns.

## A wrong guess

Two thousand processes broke `time` and `progress`, and the suspects were the lab's one thread and
the file system's journal. Neither was guilty: the lab used 7% of a core and 14 MB, and no peer
waited for the disk. Half of them stood in the run queue, because other work held two thirds of the
machine. A mostly idle peer costs about 90 µs for each frame played, several times what a busy one
does.
