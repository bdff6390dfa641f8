# A radio that stayed full came to look empty

Area: transport. Status: partly fixed.

**Found by** a trial while [the budget](tries-without-a-budget.md) was built. Traced by naming every packet on the simulated air, and printing what each talker believed.

**How it showed.** Twenty join at once and all talk, ten of them on one Wi-Fi. They fit two thirds of its air, but offered it 150% for as long as the run
lasted. Some pairs never heard each other, since a full queue always drops the end of a burst.

**Cause.** Three faults fed each other.

- Every estimate of a queue compares with the quickest of the last seconds, and a link that is opened behind a queue has never seen a quicker. After 2 s
  no device saw the 200 ms that stood, so lost replies sent them in search of relays, on that very radio.
- The challenge that leads back from a relay was a try, and waited for the budget. Relayed audio came to take half the air.
- A talker handed one copy to those outside its camp only if nobody inside needed unicast. One such listener brought back eleven copies.

**Fix.** `uplink/standing.rs` compares camp mates' round trips with the quickest of the last minute. What it shows counts as crowding, for 3 s or
for as long as packets are lost. On a shared radio the way back from a relay that carries audio is no try. The copy is handed on whoever else gets unicast.

**Test.** `twenty_one_who_all_talk_clear_the_radio_that_half_of_them_share`, which broke `progress` before. `half_on_one_radio` is marked for its gaps of 2 to 4.5 s.

**Cost.** If the route between camp mates really grows by 140 ms there and back, no relay is sought and nothing is repaired for 3 s, or for up to a minute if it also loses over 7.5%.

**Tried in vain.**

| Try | Result |
| --- | --- |
| Only the way back, or only the handing on | Gaps of 5 to 7 s, and five seeds of six that never cleared |
| The new estimate from 1.2 s on, with no way back | Relays were taken first, and one seed of four never cleared |
| The way back on every link | `first_word` and `offered_dead_relay` each broke `time` on two seeds of eight |
| Four troubled talkers are believed, whatever the rest say | Five with bad links had the whole of `lossy_members` held |
| Most of one camp's talkers are believed, and a queue of 3 s holds talkers | With 37, the load fell from 170% to about 100% after 8 s on two seeds of three, and `progress` still broke. Those who are held fall silent, and their limit with them |

**What is left.** If more talk than the radio carries and half are outside it, nobody is held, and it stays full (`too_many_half_on_one_radio`, marked). The
outsiders see no queue and outvote the rest. A camp's limit would have to reach them in the bulletin.

Of fresh seeds of the search on HaLow and thin backhauls, about one in twenty still takes over 10 s to recover. In those that were traced, sweeps of the neighbours and their
answers took a third to a half of the air: a sweep rests only behind a queue that is seen, and with no multicast a standing one is not. Making every sweep, scout and new bout
of knocks rest while the air is short, and passing on requests less often, did not help: 9 of 18 replays broke `progress`, against 8.
