# A pair that lost its path was slow to find the member who bridged it

Area: transport. Status: fixed.

**Found by** a review of the checker's exceptions, and then by the search with that exception taken out.

**How it showed.** Gaps of 0.6 to 2.7 s in small calls. In a call of 40 with one bridge they reached 27 s.

**Causes.**

- A talk that began across the cut raised no doubt at either end, until two roll calls had passed.
- A listener in a large call tried two members, drawn at random.
- A network that had once seemed poor put off every search for 1.2 s, even when a talk had wholly stopped.
- Round trips through relays lengthened the first guess for every other link.
- One end could take a relay while the other kept its dead route, since the reports that came through the relay passed for replies.
- On a shared radio two unproven ends could spend their ration on challenges, and never send an echo.

**Fix.** A stream asks for a reply when it begins, and when any link turns out to be cut. Until that comes, it also goes through the last bridge.
Listeners try the next member in a ring, so that among them they try everybody. If that member is silent too, or the path is too slow to wait,
they try all at once. So does a speaker with no reply, and a hub. A peer follows the other end onto its relay, and one who has just sent is not rationed.
Two who move together send through whoever has seen the move at once, which takes `co_movers_3` from 480 to 320 ms.

**Tests.** `a_talk_that_begins_across_a_cut_finds_the_one_bridge` in `link`, and `bridged_turns` and `bridged_large` in `found`.
The echoes showed in `no_address_2`, on one seed.

**Cost.** A reply from each unicast listener at each talk. Up to four tries of every member in a row, and then one a second, for each device of a large call.
Neither is spent on a shared radio, a capped uplink or after a queue, so a bridge is found there as slowly as before.

**What remained** is in [the second part](bridge-hidden-by-its-own-search.md).

**Failed tries.** Probing every listener with retries at each talk jammed a Wi-Fi without multicast, so that a call of 56 did not form. Now the question rides on
the audio, and a talker [waits 100 ms longer](checks-of-paths-fill-a-radio.md) for the reply. Searching whenever a poor network was silent for 120 ms relayed a quarter of its links.

**Beside it.** A relay now drops the media of others behind 60 ms of its own backlog. Before, it dropped its own voice (`relay_starves_own_voice`).
And the median round trip of a listed member leaves out guests, who could have made every wait as long as they liked
(`slow_guests_lengthen_no_wait_of_a_member_…` in `membership`).
