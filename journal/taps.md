# A tap counts for what it was aimed at

Area: screens. Status: decided.

**Problem.** In Chromium, a notice that expired dropped the votes by 52 px, and a Yes admitted the other newcomer. A line of speakers that wrapped moved every tile
by 25 px, and the microphone went to the wrong channel. Votes, rings and dialogs each had a guard, and each knew only of its own changes.

| Option | Why not |
| --- | --- |
| Hold the page still while a finger is down | The harm is done before it lands, and a touch screen does not see it coming. Not built |
| A fixed place for everything | Three votes and three notices would take more than half of a phone, all the time. People come and go in any case. Not built |
| Refuse all taps for 0.7 s after any change | A busy channel changes more often than that. Not built |
| **Refuse a tap unless its button was under that spot for the last 0.7 s, and make the common changes move nothing** | Chosen |

`web/steady.js` watches the whole document, so a new card needs no code. It notes where each button can be *seen*: when a vote goes, the list grows into its place,
and a tile that has not moved at all is suddenly under the finger. It judges the spot and not the button, so a small shift refuses only taps at an edge.
The big button, Urgent and Mute are never refused. A new button is marked `aria-disabled` meanwhile, which also let the tests drop their sleeps.

The layout does the rest. Notices now stand above the votes, the speakers have two lines whoever talks, an alarm takes its room from those, and the mark "speaking" takes none.

**What failed.** Two fixed lines on a phone cut off one long name, which `narrow.test.js` caught. There the lines still grow, and the guard covers it.
A new vote still pushes the older ones up. Stacking them the other way would clip a card from its top, and show a Yes without its question.

**Cost.** Every button is deaf for 0.7 s after a dialog closes. A quiet page gives one more line to the speakers. One look at all buttons takes
0.1 ms in a call of one, 0.5 ms with 60 tiles, 1.6 ms with 128 and 6.4 ms with 500: the mean of 100 in headless Chromium, with copied tiles, on a shared machine.
A scene takes two looks, and up to ten come in a second. So a list of 500 will need to leave out what is off the screen.

## The urgent press

Taps 120 to 260 ms apart were taken for a bounce, and the limit is now 50 ms. But one button both made and ended the press, so a second double tap ended it.
A longer pause would only move that fault. Now Urgent only makes a press, and the button beside it ends one, so the page's timer for a panic is gone.
The big button and the answer to one's own ring are ignored by the peer during a press, so the terminal has both fixes too.

## Space

When a keyed button goes, the focus falls to the page, where Space talks. Parking the focus where Space does nothing would leave somebody unheard a minute later.
So Space rests for 3 s, and says so.
