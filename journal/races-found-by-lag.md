# Races that a slow disk and a lagging page showed

Area: testing. Status: measured.

CI failed twice in a row, each time in one browser test that had passed many times. A model traced the second, and then looked for more. The machine was a shared one of 32 cores, at a load of 30 to 280.

## The failure of CI

*A revoked device, its caller and an unasked voter are told the truth* waited 60 s for the button "MED-1 Refused". The log named no line, but that is the test's only bare `waitFor`.

A revoked device is expelled, so its channel read "Expelled" beside "Card revoked". It asks again after 10 and 30 s, and the test passed only because an answer then said *revoked*.
In 4 of 48 runs with no browser, the first answer was *barred*. By reading, it is the guest's, who holds only a warning. Two such answers outlast the test's patience. **That last step is inferred:** the test itself passed 27 of 27.
**A wrong guess:** erasing the card's secrets has no part in it.

The channel now reads "Refused" at once if the device knows that it is revoked. The test demands that, and fails on the old build every time.

## How to find a race

| Way | Gain |
| --- | --- |
| Run the suite again, six files at once on eight cores | Nothing in 50 runs of a file. A failure in one run of 150 would take hours |
| Read every test for a step that assumes what it has not waited for | Three waits added, none of them seen to fail |
| **Hold each message to the page, and each `fsync`, for a random time** | The other races below, in 45 minutes. One then failed 48 times of 48 |

[The two pieces](races-found-by-lag.patch) are an init script for the browser and a library to preload. They are not in CI, since they make some tests with fixed pauses fail.

## Faults of the product

| Fault | Shown by | Now |
| --- | --- | --- |
| A revoked device read "Expelled" | CI | Above |
| A page whose peer died while it loaded its audio worklet stayed deaf until reloaded. A browser never fetches a failed module again | *A page opens no sockets to a dead peer*, 2 of 7 | It loads under a new name. A directed test failed before, and passed 10 of 10 |
| After a crash in mid-talk, the log's first write could turn it over before it knew which calls go on. The cards of those who had left were dropped | *A card holder who left long ago*, 9 of 120 | The writer first waits to be told. 0 of 80. It has no directed test |
| A rung call's Hang up was out of sight if the list had been scrolled | *Among sixteen channels*, 12 of 12 with the slowest disk | The list goes to its top. The test now scrolls first, and failed before |
| The go-ahead after Busy sounded only if somebody could hear at that very look | [Reading](checks-that-fail-by-chance.md) | It stays owed. A unit test failed before |

The second also hung its file for ever: a hook that throws skips the later ones, which stop the peers. The rig now throws last.
**A wrong guess** about the log: that the leave had not been logged yet. Waiting for it left 6 failures of 80.

## Faults of tests

Each now waits, and demands what it did.

| Test | It assumed |
| --- | --- |
| A talk goes on when a second one is stopped | That a founder has its view once it has printed a line. The rig now waits for that in every test |
| A press on all channels | That the page had heard of the choice |
| An old position | That the roll call comes with the position |
| A handset takes a card | That the settings' socket was open |
| An order fills the page | That a recording which is stopped at once holds sound |
| A held Space | That the page answers in 500 ms |
| The terminal shows the call, *the question that a key answers*, *members of a frozen call* | That one member's view is on another's disk |
| *What was missed is told*, *up goes back muted* | That an event was new. The first matched an old view, so its "leak" was a frame sent to a seated member |
| *A text reaches those who were seated* | That a view comes before a count |
| *The browser is given a private file* | That the ticket was printed. **A wrong guess:** `invite` does not wait for that |
| `talk_beside_the_barred` | That `shut_out` follows the view |
| `stranded_by_a_refused_bar` | That an expulsion was on the disk 22 ms after it was printed |

## All runs

Mends landed as the runs went on, so the rows are of different builds. The browser's suite has 34 files.

| What | Held back by up to | Runs | Failed |
| --- | --- | --- | --- |
| Browser files | Nothing | 50 | 0 |
| | 300 ms, and 120 for the disk | 176 | 7, and 3 of a new test on the old build |
| | 700 ms, and 250 | 52 | 3, and 1 of that kind |
| `revoked` and `outages`, mended | Nothing | 10 each | 0 |
| Browser files, with every mend | Nothing | 10 | 0 |
| | 300 ms, and 120 | 55 | 0 |
| The command tests, about 520 | Nothing | 2 | 0 |
| | 120 ms for the disk | 6 | 4, in seven tests. Each then passed 8 to 80 times alone |
| `checks/faults` | Nothing | 5 | 1 |
| | 60 ms for the disk | 3 | 1 |
| `checks/devices`, `checks/maps` | Nothing, or 60 ms | 8 each | 0 |
| `checks/networks` | Nothing | 5 | 1, and 3 more only lacked the `multicast` example |

The last row of browser files is from before the deep voice trees and the renaming. `checks/devices` ran without the portable build.

## A third failure, and late frames

CI then failed in *what does not fit is counted*, which measured a box before the page had answered a new size. Lagging messages cannot show that: the answer comes with a frame.
So the browser's process that draws was stopped for 30 to 200 ms at a time, with 10 to 40 ms between. The old test then failed in 1 run of 2. The mended suite never did.

These were found by reading. **None was seen to fail by chance,** so the gain of each is unknown.

| Where | It assumed | Now |
| --- | --- | --- |
| Every tap | That the click has come when `tap` returns. The browser makes it later | The rig waits for it |
| Every tap | That a button which moves leaves another under the finger | One that slides away counts as refused. A directed test fails with the old rig |
| Every handset's test | That the last test's cable had gone. Chromium gives up loading when an address goes | The test deletes it |
| A handset's traffic in silence | That a pause of 4 s takes 4 s. It read 73 to 76 kbit/s of the 80 allowed | It divides by the time that passed |
| *With Texts open* | That the wheel had arrived, and that no scene comes between a script's scroll and its event | It waits, and a text in sight must become read. The old test passed 12 of 12 with late frames |
| Sizes of screens, the code at 200% | That two reads see one page | One look |
| Eight more tests | That the microphone was taken up, the focus had left, the others listened, or the peer had the act | Each waits |

Runs of a file with those mends, 8 to 13 at once on 12 cores:

| Held back | Runs | Failed |
| --- | --- | --- |
| Nothing | 103 | 0 |
| Frames | 79 | 0 |
| Frames, messages by up to 200 ms, and the disk | 44 | 0 |
| The test's own process, by up to 250 ms | 44 | 0 |

That is about eight suites, so it cannot rule out a failure in one suite of ten.

## Still open

- `voice_first_ipv6` once gave the upload 228 kbit/s, where 250 are demanded, on cores that six browsers' tests filled. Twelve more runs gave 293 to 340. It was not traced. By reading, its clock starts before the upload has connected, and one second lost there or in a TCP timeout gives about that figure.
- *With Texts open* failed once at 700 ms of lag. It has not been run at that lag since its mend.
- No test now taps End shift before the settings' socket is back.
- With the slowest disk, sixteen new channels left the list scrolled. By reading, a card for regrouping shows for a moment. It was not traced.
- *End shift asks again*, *frozen channels share one card*, *one laptop carries twelve*, *a cancel takes the urgent mark away* and the Busy test never failed here. Only the last has a mend.
