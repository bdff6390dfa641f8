# Owners and strangers

Area: membership. Status: decided.

## The problem

Two wrong answers were known, each with a marked test. A home that was copied from a running member forked an evenly split call. And a spare tablet on
each side of a split call of two let both sides admit people. Both had one cause: a new life of a device was taken as proof that its old life had ended.
So a restarted member could break a tie, and anybody with the device's key could sign a closing.

[An earlier entry](bugs/twins-break-ties.md) had turned the fix down, on the guess that every plain restart in a small call would pay for it. That guess was wrong.

## The options

The figures are from a trial on `783b1573`, which this change was built from.

| Option | What came of it |
| --- | --- |
| Keep tie-breakers | The model of the vote, with twins, forks a call of two in ten steps |
| Only seat keys vote | No fork in 1,613,181 states. But closings are signed with device keys: with a copy of each home across a split, both sides close and go live. The fork has only gained two ids |
| That, and most signers must be owners | A signer may sign two rolls. With A, B, C and a spare of C, both {A, B, C} and {A, B, spare} can finish, and each successor has a quorum |
| **That, and a stranger has no vote until it is seated** | No number of twins gives two successors a quorum, at two to four members |
| Ask the people after every blackout | Needs no proof of ownership, and makes every restart in a call of two a person's job |

## Telling a copy from a restart

A lock on the same folder shows that the earlier process is dead, so a life saves a mark of its folder.

| Mark | Trouble |
| --- | --- |
| The inode | A deleted and restored folder got the same number |
| And its birth time | A disk image has both |
| And the machine id | That is a file, so an image has it too |
| **And the board's serial number, or a built-in adapter's factory address, or this boot's id** | A virtual machine's clone can have all but the last |

One mark in common is enough, so a tablet whose adapter was switched off is still itself. A USB adapter does not count, since it can be moved to the other tablet.
Where there is no birth time, the home is a stranger.

The trial left one failure: a crash between getting a seat and saving it made an owner a stranger. Each life is now saved before it is used.

## What it costs

The trial's medians of ten simulated seeds, on links of 50 ms with 1% loss, from the restart until all hear all:

| Fault | Before | After |
| --- | --- | --- |
| One of two restarts | 700 ms | 475 to 520 ms, under a new id |
| One of four restarts | 375 ms | 375 ms |
| Two of four restart | 800 ms | 475 ms, under a new id |
| One of four restarts as another dies | 765 ms | Frozen until a Regroup |
| One of two has an empty disk | 575 ms | Frozen until a Regroup |

A closing is quicker than breaking a tie. Only the last two rows pay. In 786 small seeds of the search, those with a Regroup rose from 135 to 215.
Each restart in a call of two is now a closing, which is why [tickets had to outlive closings](tickets-through-closings.md).

## What went wrong on the way

With both spares of a call of two coming on together, one was left outside on 27 seeds of 100, while the test's eight seeds passed. A twin's address hid the seated life's,
and a member who gave way was the only one whom a knocker knew. Members now refer knockers to the twin.
