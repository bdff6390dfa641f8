# What a period did ends with it

Area: organisation. Status: decided.

## The problem

In 0.8.0 a move's *on* lapsed with its period, but its *off* bound until an assignment named it. So `close-period` also signed a *lift* for each person whom its deputy knew to be off.
Testers (models) found [nine ways in which that left people on no channel](bugs/closing-strands-people.md). After a sheet of 6,000, 18 to 20 of the 24 who ran were on none 45 s later.

All nine are one fault: the meaning of a closing lay in other deeds, which could be late, void, never signed, or refused.

## The rule

A closing is one deed. `plan/place.rs` plays one person's valid moves period by period, and after each period its closings.

1. For each channel, the last period that speaks of it decides. Within a period, an *off* wins over each *on* that does not name it.
2. A closing ends every assignment but those to channels that all closings of that period keep.
3. The *offs* then end too, with two exceptions. Whoever still has an assignment stays off all that they were off. Whoever had no assignment stays off the kept channels.
4. An assignment that an *off* has overruled never counts again, even once that *off* has ended. So a kept channel's door refuses the old pass.
5. A move that was signed for a period already closed is played before that closing, like any other. Nobody can know which came first. Its deputy is told, and a command that is still waiting fails.
6. All that is no move outlasts periods.

No deed has changed its layout. A lift of 0.8.0 still lifts, and counts as no assignment.

## Options that lost, on paper

| Option | Why |
| --- | --- |
| Each move lapses by itself, and is kept if its *on* is | MED to A, then A to B. Keeping A puts the person back on A, which they were taken off. Keeping B puts them on MED as well |
| Each move restates the *offs* before it | It mends that for one deputy, but not for two who are apart. It needs a new layout, and old plans need the other rule anyway |
| An *off* from a kept channel is always kept | That is 0.8.0's bug: whoever was lent from MED is nowhere after `--keep MED` |
| No *off* is ever kept, unless the person is assigned | `--keep MED` would let back somebody whom a deputy had taken off MED for cause. 0.8.0 told its deputies otherwise |
| The closing lists the moves that it ends | It grows with the sheet, and misses the other side of a split |
| A late move counts in the next period | Every move that the closer had not heard of would outlast its closing |

The price of the chosen rule is that it is about a person, and not about a deed. So a channel's members hold all live moves of whoever was taken off it, and not only those that name it.

## The model

`crates/org/tests/periods.rs` plays histories of two deputies and one person on the real desk and reading: 12 moves, 4 closings, and hearing from the other. It judges each from the commands alone, with either deputy revoked and with neither.
It also gives each channel's door, and the person, only their part of the plan, and tries every pass that the person has ever had.

All 483,517 histories of four steps hold, and 100,000 random ones of twelve. With 0.8.0's rules it fails at once. CI plays those of three, and 500 random ones of twelve.

It found two faults within a second, both in the desk, and both in 0.8.0 too. **The wrong guess** behind both was that a deputy need not say what is so already.

| History | Fault | Now |
| --- | --- | --- |
| One deputy takes P off MED. The other moves P from MED to A, which signed only the *on*. The first is revoked | P is on MED, though a good deputy took them off | A command signs all of itself, or nothing |
| One deputy's *on* lifts an *off*. The other then moves P there too, and names no lifted *off*. The first is revoked | The old *off* binds again, and P is nowhere | An *on* names each *off* of the period that its own deputy has not named |

## What stays

- Two deputies who are apart can each take a person off where the other has put them. Exclusion wins, so that person is nowhere until one acts, or the period ends.
- A command that is wholly so already signs nothing. If it was so on another deputy's word, it ends with that deputy's revocation, and `plan` lists the person.
- **An *off* now ends with its period.** One that is to last needs `--keep`, a revocation or a new card.
