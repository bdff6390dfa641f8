# Two slow commands

Area: speed. Status: decided.

## The problem

Each command was timed on a large input. `muster log` took 6.7 s for 3,213 rows and 0.3 s for 675, so it was quadratic. Enrolling one more among 60,000 took
two thirds as long as enrolling them all.

## The log

A view's members are labelled so that no two look alike. That compared every name with every other, and did so again for each former member in each view.
Now a view is labelled in one pass, and a former member once. A log of 2,861 rows, in 5 of its 16 files, takes 0.20 s: one run, on a busy machine.
A full log of 16 files, 62 MB and 9,347 rows, made by real joins and leaves, takes 0.99 s against a target of 1, and 0.68 with `--json`. That is one run.
`--verify` takes 15 s on it, on one core, and is the next to mend.

## Enrolling

Three alternated runs of each on a quiet machine of 32 cores, with a roster of 60,000 on three channels each.

| | `783b1573` | Now |
| --- | --- | --- |
| All of them, s | 16.3, 16.9, 23.5 | 15.3, 16.1, 20.2 |
| One more, s | 11.7, 10.6, 16.4 | 2.3, 2.6, 3.0 |
| Its processor time, s | 46, 40, 60 | 7, 8, 9 |

Every card's QR code was drawn again, and every file synced again. Now a card that is already in the folder is neither. Then the roster was what remained:
the search for [swapped cells](rosters-that-read-two-ways.md) read each row several times, on one core. The two steps were not timed apart on a quiet machine.

The target of 2 s is missed. `org revoke`, which only reads and writes the register, takes 0.3 s, and is the floor. The rest goes on the roster and on looking at
60,000 files. Trusting the register in place of the folder would save the second, and would not bring back a card that somebody had deleted.

A timeline of the rerun then showed two thirds of it on one core: reading the register's armour a letter at a time, checking rows, drawing up the sheet, and freeing memory.
With those side by side or cheaper, three alternated runs on eight cores of a busy machine took 2.9, 2.4 and 2.9 s, against 4.0, 3.3 and 3.1.
Two small parallel passes spent their time waiting for the allocator, and are now serial.

A second timeline found the register's letters sifted three times, every row tried as a header, 60,000 cells sorted for no reason, and each card looked up four times on one core.
Alternated runs on a busy machine then took 1.8, 1.9 and 1.7 s on eight cores, against 2.1, 2.2 and 2.3. On four they took 2.2 to 2.5, against 2.6 to 2.7. The first two changes alone showed no gain beyond the noise.
Deriving and signing each card is now the largest part, at a fifth of the processor's time.
