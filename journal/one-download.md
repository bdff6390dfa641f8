# One download, at once, from the leader

Area: membership. Status: decided.

Times are in ms, from `lab sim` unless they are said to be real. The causes were read from a scratch build that printed every datagram with its frames.
The machine was full, so the steps below are single runs on the seeds that were traced. Only the last table is of seeds that nothing was tuned to.

## The problem

The proposer had been [the guide](convoys-and-tails.md) for some time, yet `shared_radio` took 621 at p99. On a new seed, 502, its radio filled after 48 s and stayed full.
An entrant talks until it is on the air, so slow entries mean more talkers, which make entries slower.

In the first 45 s of that run, about 260 entries drew 567 chains of views and 450 fetches. Downloads took 7% of the air, in bursts of up to 94 packets for one returner.

## What the slowest entries showed

| Seen | Cause | Change |
| --- | --- | --- |
| After 18 and 27 s of two runs the leader guided nobody any more. Entrants then asked the talker whom they had overheard, a newcomer with no chain | It had measured the radio's own 7 to 14 Mbit/s, and any cap made a leader too busy | A cap of 4 Mbit/s or more on a shared radio is not narrow. Anybody's download takes the same air |
| The same views and commits twice, 6 ms apart | A fetch had crossed the push | A request that comes within one and a half round trips of an answer gets only what follows that |
| The push to a healed returner left 150 late | Its link still counted as dead, until a probe was answered | A knock lifts that for 210 ms, at most once a second, since it can be replayed |
| A restarted member was seated at 147, and had its view at 399 | It could not read a leader whom it did not know | An answer says where the leader is. A side's finder passes that on, which spares the rest a hop |
| A sleeper did not knock at the leader | Packets that had waited made the leader seem to be on its own side | It assumes no side for 300 ms |
| Real: a sleeper followed nine views before it knocked | Only a sleep of 2.25 s skipped the backlog | Outside a camp, 1.5 s does |
| An entrant waited 300 for one listener | That had missed all three copies of the certificate, as somebody does in one view of a hundred | A fourth, to more than 24 listeners |
| Up to 52 reports in 100 ms to a talker that was out of reach, each at four times the price | All spoke up once if the air had been calm | Above 32 members only the sentinels do |
| Every entrant knocked at a dropped member | It looked for relatives at once | It waits one turn first |
| A passenger got its seat 800 after its side | Read from the code: the convoy leaves as the last one boards, and can overtake that one's key | Such multicast is kept for 400 ms. A certificate with no convoy ends the wait |
| The first phase began 200 after a leader's death | The watchers allowed their probe a round trip | On clean links they allow 20 ms. That is no keener than they have always been on a LAN |
| The heir's first view lacked a request by 2 ms | Sponsors passed it on only with their promise | One that the leader has not acknowledged is copied to the heir |
| Read from the code: a certificate waited for the next commit, and a vote for its voter to follow this one | Datagrams leave at the end of a wake | Both computations are put off |

All of it acts only in calls of more than 16. In a small call a second answer is a packet or two, and the silent are probed often.

| `shared_radio`: p50, p99, air | Seed 501 | Seed 502 |
| --- | --- | --- |
| Before (501 with `--computing 1`) | 260, 810, 55% | 248, 2,081, 63% |
| One answer, a knock wakes the link, and less for the dead | 226, 507, 51% | 233, 546, 51% |
| And the leader guides under the radio's cap | 231, 625, 54% | 217, 480, 48% |

The last row is within the noise, but its slowest entries had another cause: nearly all fell in stretches of half a second in which over 100% of the air was offered.
On seed 501 the keener watchers and the copy to the heir took `leader_lost` from 442 to 369. Naming the leader took the slowest return of `split_33_27` from 404 to 341.

## Wrong guesses

- Putting off the commit for 20 ms seemed free, since the key is needed a round trip later. But in a camp the certificate is sealed under that key, so a sleeper opened its backlog at one view in 20 ms. A camp does not wait.
- Ending the wait for a lost convoy sooner made the passengers fetch from each other for three seconds. They had always preferred their own elders, and the long wait had hidden it.

## An expulsion with no multicast

`expel_no_multicast` then failed on one seed, with a gap of 580. Each answer to the vote went to everybody with a small chance, which made 378 packets just ahead of the proposal's 385.
A talker's drawn key was lost in that queue. Above 32 members outside a camp, answers are now shown only as reminders, 1.5 s later.
On 16 new seeds the longest gap went from a median of 180 and a worst of 440 to 120 and 240.

## What is left

- **The view in flight.** In `busy_call` the ten slowest of a run took 263 to 282, and all had waited for another vote. Only [voting ahead](voting-ahead.md) removes that.
  Withdrawing a proposal for a larger one is unsafe, since an heir may count the first one's votes again.
- **The air of a change.** Commits that remove take 6%, votes 5%, and the search for a bridge to the dead about 4%. That search grows just when a queue stands.
- **Real processes on eight cores** take 94 for a vote where the simulator takes 73, and 60 from there to the disk where it takes 40. All 45 voters compute at the same moment.
  BLS is 27% of the call's 3.3 cores.
