# A callsign rang somebody who had it for a name

Area: organisation. Status: fixed.

**Found by** a tester of the clients.

**How it showed.** Di Cole was CHARLIE, and had no direct path. `ring CHARLIE` rang Charlie Fox. A tap on Di's name sends the same callsign, and so does Ring back.

**Cause.** Where no callsign answers, a ring takes any name that fits.

**Fix.** It does not if the text is the callsign of a verified member of any call, or of anybody who has rung since the peer started. Those are all that the screens offer.
The first fix asked at each look, and a tester found that a silent member is dropped during the search. It now asks as the ring is placed.
The second kept the answer among the callers, where the next tester found that it pushed those out, and outlasted the member. It now holds for that ring alone.
A fourth tester found three holes in the third. The guard was only in the search, so a caller whose whole name was Charlie was answered, by `ring CHARLIE` or as the two rings crossed.
`JOSE` was not known for `JOSÉ`. And the last 16 callers need not include a missed one that is still listed. The guard is now part of `fit`, which all three places ask, on plain forms, and the limit is gone.
That let `RENÉ` ring RENE, as the tester of that fix found. A known callsign that is typed to the letter now fits no other.

**Test.** `a_known_callsign_never_rings_somebody_who_has_it_for_a_name`, and `a_name_rings_again_once_the_member_who_had_it_for_a_callsign_has_left`. Also all of `ringing/callsigns.rs` in `muster-node`.

**Cost.** Charlie Fox must then be rung by more of his name. Any other callsign that is typed can still be taken for a name.

## After a restart

**Found by** a developer (a model), from reading. Missed rings outlast a restart, and the peer's memory of its callers did not. So Ring back could again ring a namesake.
The session now gives the peer those callsigns before each ring: `ringing_back_after_a_restart_rings_nobody_who_has_the_callsign_for_a_name`.

## At enrolment

Only the office knows both people. `enrol` now refuses a new callsign that would also ring somebody else on the roster: `nobody_is_given_a_callsign_that_is_another_s_name`.
The cost is that a roster with a callsign MIKE and another person named Mike must be edited. A callsign that has been issued is left alone, since a new one takes a new card and key.

A tester (a model) then had MIKE issued from a latecomers' roster, while Mike Ross had a card. Every card that is not revoked is now compared too, in both directions:
`nor_does_a_later_roster_make_namesakes_of_those_who_have_cards`. So a Mike who comes after MIKE must be entered under another form of his name, or that card revoked.

**It stayed open** for pairs from before 0.6.0, and those of two offices that have not exchanged a backup. A device holds no roster, so it cannot know that a word is the callsign of somebody whom it has never met. With that person out of reach, all that it sees
is the same as if the word were only a name. Only giving up rings by one word would end that.

Taking a word in capitals only as a callsign was weighed, and not built. It would pass that test, but `ring charlie` would still ring the namesake, and Caps Lock would keep anybody from being rung by name.
The manual and a test have `ring BEN` ring Bén Okafor, and the caller's device sees the same in both cases.

The office does see such a pair, once it has both cards, and used to pass over it. `enrol` now names each, with the remedy: `a_callsign_that_two_offices_have_made_a_name_too_is_pointed_out`.

## One word rings nobody

A second developer (a model) judged that, and built the one cure that it names. Where nobody can know, the device takes the safe side and tells a person.
One word of a longer name still finds its person, but ends as `ambiguous`, with their name and callsign. That also ends a commoner slip: `ring Sam` rang whichever Sam was in reach.

| Option | Why not |
| --- | --- |
| A mark on the card, that no callsign is a word of this name | Two offices would each sign it in good faith, and every card would have to be given out again |
| To let the callee's screen show what was typed | The wrong person has been rung by then |
| To ring if the same word is typed again | A script that tries again would ring the namesake |
| To ask for every name | It would end the limit below, but nobody could be rung by name at all |

**The cost** is a second step for `ring okafor`, and a script that does so must change. **The limit** is a callsign that is somebody's whole name, or two words of it. That is the case of two people with one name: who is rung is called just what was typed. The manual says so.

`a_callsign_that_the_device_has_never_met_is_not_taken_for_a_name` has lost its mark, and `one_word_of_a_name_finds_its_person_and_rings_nobody` is new.
