# A newcomer's walk

Area: testing. Status: measured.

## The question

Does the manual get a stranger going? I am a language model, not a person, and had not seen the project. I read every
guide that I needed before I typed, which few people would, so this is a lower bound on what stops them.

I used the release build of 0.8.0, already built, and the manual of `ed3fe65a`. Six devices each had a home and a
network namespace on one bridge, and the office had no network. The terminals were tmux. There was no sound card, so the
one press was made on the page, with Chromium's fake microphone.

## The walk

| Step | Result |
| --- | --- |
| `muster demo` | 32 s, and every promise held |
| A call by ticket | At the first try. *Heard by 1 of 1*, and the press is in the listener's log |
| An organisation from the guide's roster; three on MED-1 | At the first try |
| A text, a roll call, a ring, an alert | All worked. The guide did not say what the callee types |
| A lost tablet, by deputy and office; its replacement | The tablet was out within 4 s, and the replacement came in verified |
| A division, a move, a walk-in, the period's end, `org take` | **Stopped** at the move |
| An order, its count and its cancel; the board | At the first try |
| The log, its audit, ICS 309, `muster report` | All worked, but not the field guide's bare `muster ics309` |

## What stopped or misled me

| Where | What happened | Mended |
| --- | --- | --- |
| A lost tablet | After the recipe, the deputy could neither move nor revoke the replacement: *nobody on this deputy's roster is called "MED-9"*. It needs its own card again. The page on deputies said so, but not the recipe, and `enrol` names only the replacement as one to hand out | The field guide |
| Changing that card | `muster init` exits with 21 beside `muster up` | The field guide |
| The first call | With no desktop, the terminal says *Cannot open the page*, and not that `muster page` prints its address | The README |
| `muster up`, and then more commands | I guessed that they go in a second terminal | The field guide |
| `muster invite --cancel` | It prints a new ticket, and no word of the cancel | The field guide |
| The board | A channel of one is `good`, where the table said `alone` | The table |
| Words used before they were explained | *Card*, *Regroup* and *carrier* in the README; *period* in the field guide | The README and the glossary |

## What the program got wrong

The source was frozen, so none of these is fixed. The first two are now [known issues](../docs/reference/known-issues.md).

- **A revoked device's text loses its mark at a restart.** *Text from revoked Lou Marsh* became *Text from Lou Marsh*
  after Ctrl-C and `muster up`, on both devices that I restarted. The replacement was in the call, and I did not try
  without it.
- **A revoked device and its replacement look alike.** `muster plan` lists MED-9 both on a channel and as revoked. The
  replacement's first screen says *MED-7 revoked the device of MED-9*.
- With the folder of cards deleted, as the guide says, `enrol` counts unchanged cards as *new*.
- The terminal prints two full stops in *Cancelled by … at 14:28.. It was*.
- `muster plan --out` says *Wrote 9 deeds*, a word that the manual does not have.

One wrong guess: both callers were *Unnamed*, and I blamed the program. My shells had no `USER`. With it the name is right.

## A first change

I made the refusal above add *if their card is newer, this deputy needs its card again*, with a test in
`crates/org/tests/plan.rs`. I found the place by searching for the message. `cargo test -p muster-org` and the test's name
failed as it should after 52 s, on eight shared cores from a prebuilt folder of dependencies. With the change it passed
in 3 s, and so did the crate's 23 tests. The change was not landed.

The contributors' pages did not say where a crate's folder or its tests are, how to run one test, or that `.ci/run`
installs packages with `sudo`. `Session`, `Machine` and `Host` were named and not explained, and *story* and *deals new
luck* meant nothing to me. Those are mended. Every file that [Reading the code](../crates/README.md) names is there, and
I left that page as it was.

## Not tried

`cargo install`, the whole of `cargo test`, `.ci/run`, real sound, an urgent press, a scanned card, sheets, carriers,
recordings, and a call that is cut off.
