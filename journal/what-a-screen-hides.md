# What a screen hides, loses or confuses

Area: screens. Status: decided.

Found by playing a flood in Chromium with real peers. Each test named here was seen to fail on 0.7.0.

## The newest text was hidden

A call had one card, for its oldest unread text. "Lunch is at noon" hid "EVACUATE NOW" until somebody tapped OK, on the page and in the terminal.

| Option | Verdict |
| --- | --- |
| One card, for the newest | Lunch would then hide the evacuation |
| A card for every unread text | Up to 50 for each of 16 channels, and the page measures every button at each change |
| A card for each of a call's newest three, which counts the earlier ones | Built |

`Read` meant "all up to this one", so the newest card's OK would have read the rest unseen. It now marks one text. The terminal's board sends one for each text whose end it has drawn.

A wrong guess: the first version ordered cards by the texts' times. Three texts within a second came out in the wrong order, and a sender's wrong clock would have done worse. They go by the order of arrival.

## Texts were read while out of sight

The open list marked its last row as read, and asked whether it was at its end after a new card had made it shorter. Now a row is read once both its start and its end have been in sight.
Whether the list follows is changed only by the person's scrolling, and it never scrolls past an unread text.

## Typed words were lost

They were in one tab's storage, and a doubtful text was glued to the front of its draft, in a dialog that had closed. Now there is one list of words in the browser's storage, and one rule: what is unsent and in no box is on a card.
The price is that a draft stays on the disk of a closed browser until a page next sees another device there. Texts themselves stay in the log anyway.

## Calls for help

- The page repeats an alert that its peer has not shown. It now remembers whose that is. Nobody else can sign it, so the next person is told who called.
- Unmuting in the urgent press would have missed the Alert button, the pedal, and the copies that a stranded alert makes later. So the rule is on the state: no channel is muted while this device's alert stands on it. It stays unmuted afterwards.
- Pair again asks what Remove asks.

## Two calls with one name

Names are told apart once, in the `Glance` that all screens are drawn from, by the test for look-alikes that people's names have. The card's own channel keeps its plain name, as on its tile.
The tag is the one that `--call` takes. The organisation's name would read better, but a guest cannot verify it, and two calls by ticket have none.

## Space

It did nothing while the keyboard was on a button or in a box. Taking Space from those would break typing, and the way that keyboard users press buttons. Listing the places where the page itself had put the focus would have been one more condition for each dialog.
The rule is instead that a tap does the usual, and a hold of 0.3 s talks. The first 0.3 s of speech are not sent there, and the button shows when it is live.
