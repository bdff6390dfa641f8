# The urgent press

Area: screens. Status: decided.

## The control

| Option | Verdict |
| --- | --- |
| Hold a second button while talking | Somebody in danger may have no hand free, and a screen reader cannot hold |
| A dialog that asks first | It cannot open over another dialog or a ring |
| A mode that makes later presses urgent | It stays on by accident |
| Two taps that open the microphone for 30 s at most | Chosen. The press is a property of that one opening, so every rule that closes a microphone also ends it |

Taps that keep coming after the second are ignored, or a panic would end the press that it made.

## The floor

The floor already put urgent talk first. Three things were wrong with it:

- A hold lasted a second at least, also for somebody who then pressed. A fresh press now ends it.
- Talk ranked by when it began, so long ordinary talk that turned urgent went before earlier presses.
  It now ranks by the press, also across holds.
- Held presses all tried at once when there seemed to be room. With 24 members on 500 kbit/s and eleven
  presses, nine talked where three fit, for a second at a time, and one of the earliest lost 18 of its
  23 listeners. They now try in the order of their presses, and yield at once. The three earliest were
  then heard 99% of the time, the fourth 82%, and the rest 2% or less.

The first two were found by reading, and the third by `crates/lab/tests/traps/urgent.rs`.
