# Making the screens true

Area: screens. Status: decided.

Using the page and the paperwork as a new user would showed what no test had: a dialog or a list of 60
hid that the call had failed, and a guest read like a card holder wherever no mark could stand.

## The page's sample rate

Firefox refuses a microphone on a context that is not at the device's rate. A fallback would leave a
path that Chromium never takes, so the page always works at the browser's own rate, and the peer
converts with the resampler that files already use. The test forces a context of 22,050 Hz, whose
10 ms is not a whole number of samples. It has not been run in Firefox.

## Holding the button with the microphone open

It used to mute, which in an answered ring silenced whoever pressed to talk. Leaving the microphone
open afterwards would suit a telephone, but somebody who lets go of a talk button believes that they
are off the air. So a press turns an open microphone into a held one.

## What stays in view

The state and the speakers have a row above the lists, and votes a row below them. Below, because a
vote that appears above moves the buttons under a finger. Each dialog is opened with the condition
under which it applies, in place of a list of cases that close it. The call's name first shared the
state's row, where a phone cut it to five letters, so it is in the header.

The search box passed its first test and took no keys: its handler returned `false`, and the test
filled it without typing. A screenshot showed it. The test now taps and types.

## Ringing by part of a name

No device has the roster, and a knock must not show whom it is for, so a callee keeps a gate for each
thing that rings it. Any substring would take hundreds, each tried on every knock. Matching among the
people in one's own calls would ring the only Silva in sight when there are five. So the parts are
whole words, adjacent pairs, and the first with the last: at most 13 gates.

## The log keeps papers, not marks

A line that said "verified" could be added to an export by anybody. The log keeps the signed credential
or notice, checks it when it is read, and names the organisation. Leaving one out can only make a card
holder a guest, or hide why somebody was expelled.

## Rosters

Spaces parted channels in the first release, so refusing them all would break good rosters. They still
do where every word is numbered or is a channel elsewhere in the file. A near miss is only pointed out,
since a channel of one can be meant, and names with different numbers are never near: MED-2 is no slip
for MED-1.

## Heard by, through outages

A listener forgives one outage, or a split would make sixty complain at once. But it forgave every outage from which it
had recovered, so somebody who lost every other half second was counted as hearing. No test had tried a poor listener.
Forgiving less in the figure that the protocol acts on, or sending reports for it, made the median time to be on the air
in `lossy_members` 2.1 to 3.7 s, against 1.2 to 2.5. So a second figure only sets a flag in reports that are sent anyway.

## One name for each thing

158 of 676 type names were defined twice or more, outside tests. Seven still are, each for one thing: the checker's own
copies of four formats, a set of seats, an overwritten range, and `Result`. The hub's roster became its *bulletin*, and a
radio is no longer called a channel.
