# Rosters that read two ways

Area: organisation. Status: decided.

## The problem

A row with its callsign and channel swapped got a card for a channel where nobody talks. Four rules about shapes had each been added for one
roster, and the last broke another. All had to hold at once, and they leaned on callsigns having digits. Names with spaces were refused
outright, though 270 of the 290 channels in one real plan have them. And `Straße` became `STRASSE` on the card, which `status Straße` then did not find,
since cards fold to upper case and commands folded to lower.

## Options

118 random rosters of 4 to 12 people, with four schemes of callsign (`A1`, `Alpha`, `MED-1`, `101`) and three of channel, were enrolled as they
were and with one row's callsign and channels swapped.

| Rule | Swaps that got a card | Clean rosters refused |
| --- | --- | --- |
| 0.3.0, which warned of some | 54 | 0 |
| Refuse a row whose callsign is a channel, unless its own channel is sure | 13 | 1 |
| **That, and a row whose callsign is like no other while its channel is like the callsigns alone** | **1** | **1** |
| **Declared channels** | **1** | **0** |
| Refuse every callsign that is a channel (not built) | | All with a `CMD` who is called CMD, which is usual |
| Demand a declaration (not built) | | Every roster of today |

A channel is *sure* if a row that is in no doubt has it, or two different people do, since those cannot share a callsign.

My first guess was that shapes could go altogether. The second row shows that they cannot: in 12 of its 13 the person was alone on the
channel, so no other row knew its name. Shapes now count any scheme, with digits or without, and are one rule beside the others where they were a condition of all.
The three cases that remain were not read one by one. One kind must remain: where both cells are channels, either reading is a valid roster, and only the header can choose.

## Spaces

The reading "each word is a channel" was already taken for `MED-1 LOG-2`, and stays. Anything else with spaces is one name, unless the roster gives a reason
to doubt it: the name holds another channel, has another spelling elsewhere, or reads as a remark or a range. A roster must also show somewhere that it
parts channels by marks, or have a name like `Tac 2`, which no list could be. Without such a sign, a name is still taken if its words never stand apart,
since both readings then join the same people.

## Where the declaration lives

A flag of `enrol` needs no stored state, but whoever forgets it gets the guessing back in silence. So the list is in the register, as a paper of its own
before the lists: an earlier register has none and reads as before, and a backup that is cut short still fails on its lists. The other lists only grow, and
merge by union. This one must be able to shrink, so it has a counter, and an old backup does not bring a dropped channel back.

In a test build on a busy machine, declaring 100,000 channels took 0.6 s, and refusing the last row of 60,001 took 2.3 s. Of 45 variants of a plan as people save it, 29 gave the
same list, 9 gave the changed list that they should, and 7 were refused with their cause.
