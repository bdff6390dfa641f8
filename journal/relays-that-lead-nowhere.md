# The reds of paths, and what each was

Area: transport. Status: decided.

Three of these rules are in the product: the limit that goes with the weather, the carrier's cap, and sliced multicast. The rest are in [the patch](thin.patch), and the product still has the older faults that they mend.

[The work on thin links](thin-waits.md) dealt every simulated run anew, and seven of the tests that went red were about paths and audio. All figures are simulated.
Each rule was first a switch, and was measured alone on the scenario that had shown the fault.

| Red | Cause | Rule | Its own gain |
| --- | --- | --- | --- |
| `site_misses_views` | Whoever could open a multicast never asked for a key. But an envoy's multicast holds the talker's frames, which may be views ahead of the whole site | After 120 ms such a listener asks the talkers, as any other does. Not in a crowd | On 16 seeds the worst gap fell from 660 to 220 ms, and control by 4% |
| `co_movers_miss_a_key` | Two had moved, and knocked at the third, who had an empty disk and so no gate. It follows only the latest sign, and a thief's forged multicasts were always later | A seeker with no view also taps at the latest stray knock | On 60 seeds, 6 failures became 3. The one of `progress` went, and the rest are the marked late key |
| `regrouper_and_all_move` | Searches that had become rare, and relays that were taken again after a move | [A bridge comes back](a-bridge-comes-back.md), and the next two rows | 3 failures of 21 became 1, and then none |
| | A pair that had just proven the direct way took a relay again, for a challenge that was already under way | No relay for two round trips after leaving one | 5% less control in `site_misses_views`. On 40 heals of a pair, none goes back to its relay |
| `too_many_half_on_one_radio` | Talkers took a relay to entrants who had no view yet. The guide passed whole streams on, and the entrants dropped them | No offer and no relaying to a member whose last pulse says that we are its guest. It is asked again instead | The last of 36 is in after 4.3 s, against 4.6 (means of 12 seeds) |
| | 18 talkers sent 18 entrants a thousand datagrams in 60 ms, and the radio dropped their Welcomes | Where over twelve talk, and over 156 streams would go to members who have never answered, each gets a datagram in 140 ms | 4.0 s. With both rules it is 3.9, and the worst seed 4.6 against 6.8 |
| `a_network_that_is_poor_everywhere…` | Loss of 35% passed for a limit that drops, since a talker's count of loss inward is slow. Later counts were "explained", and so kept the limit | A limit goes once the loss inward explains its cause | 2 of 39 seeds never found their bridge, and now all do |
| `one_client_gets_two_megabits…` | A client that lost much proved itself to its carrier afresh, and each new session had a full bucket | The cap outlasts a session | The carrier passed 1.15 MB where 1.0 is its limit. It now keeps to that |

`hidden_from_each_talker` had failed to show its bug on one seed. We had guessed that another peer led there. The same one leads on every seed: the gaps are 520 to 580 ms against a limit of 500,
so now and then none is over. It shows on 24 seeds of 24 again, and is unchanged.

## None of it moves the hard seeds

| On 160 hard seeds | Control in a run | Played, % | Runs that broke a promise |
| --- | --- | --- | --- |
| All but the two rules for relays | 8,239 | 96.7 | 14 |
| And no relay after leaving one | 8,216 | 96.5 | 12 |
| And none to an entrant | 8,239 | 96.5 | 10 |

That is within chance. They act at heals and mass joins of larger calls, which those seeds seldom have.

## What lost

- [Borrowing the key next door](borrow-next-door.patch) took the gap of `site_misses_views` from 660 to 580 ms. Nobody next door has the key for the first 430 ms after the heal.
- Asking the talkers after 200 ms gave 240 ms at worst, against 220 after 120.
- Knocking back from the door changed nothing: a device with no view has no gate, so those knocks never reach it.
- Giving stray knocks the first place among strays changed nothing either. A forged multicast is a rumour, and rumours go before all strays.

## The next deal

Those rules dealt four more tests red.

| Red | Cause | Rule | Its own gain |
| --- | --- | --- | --- |
| `two_sides_that_one_member_bridges…` | **A fault of the new rule.** A pair left a relay just before a real cut, and then refused the only bridge for two round trips | The pause ends once nothing comes directly, from a peer who is lost or was talking | A gap of 670 ms is under 500 again. Ending it only for the lost left 658: a relayed packet had ended the search |
| `narrow_and_jittery` | The leader had found many paths narrow, but none counted as a listener's. So it multicast one proposal whole for 10 s | Whoever suspects its own end slices the messages that it multicasts | On 25 seeds the median p99 went from 9.3 to 8.0 s, and none is over 15 |
| `first_word` | Of 56 who began at once, the twelve who kept the floor went on forwarding for each other, and dropped their own bundles | Where over twenty talk, a talker with a backlog of 60 ms forwards nothing | On 8 seeds, 76.7% played became 81.2%, and the worst gap fell from 560 to 480 ms |
| `dropped_pair_is_cut` | Its bug did not show on one seed, by luck | None. In the patch the scenario is three steps with steady talk. A model that did not write it accepted that, and noted that the old steps are lost as coverage | It shows on 16 seeds of 16 |

With eight talkers as the bound, `first_word` played 81.8% with gaps of 440 ms. That would have dealt the small calls on thin uplinks anew, and was not measured on them.

Two small faults of the new rules are left, since mending them would deal many runs anew. A listener whose site is behind also asks the envoy for keys, which it never has.
And a bridge goes by an entrant's last pulse however old that is, which can cost a search one round.

## A site that moves behind a thin backhaul

`left_call_gains_a_companion` failed 4 of 40 other seeds. In some, a site moves just as its members are seated. Each rule acted only past a backhaul, with short air.

| Rules | Of 40 seeds | Of its own nine |
| --- | --- | --- |
| None | 4 | 3 |
| Audio only to a mover's new address, and no repairs for a second after a seat or a move | 5 | 4 |
| Those, and no tests of width | 7 | 0 |

The last row is dice, and breaks two tests of narrow paths. None was kept. On the seed that I read, the gap begins before the move: Welcomes, knocks and greetings offer 1,020 kbit/s to 624.
