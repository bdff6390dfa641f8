# Cards push what is urgent off a small screen

Area: screens. Status: open.

**Found by** testers (models), in Chromium with real peers, on 0.8.0. Only the first was played again on 0.9.0. Sizes are in CSS pixels.

| Steps | What comes |
| --- | --- |
| At 320x568, kill two of four, and wait for the card of the lost | Neither Cut off nor Regroup shows. The only whole button is Clear |
| At 320x568, open Texts and reply, or call the roll with a card up | The list is 32 px high. The text is not seen, and never marked as read |
| Up to 390x664, acknowledge an alert or an order. Then a text or a roll call comes | It lies under a card that cannot be put away. A long order's leaves 80 px |
| While an order waits, ring that person, raise an alert or move them | Each is hidden. The news of the move has gone once they acknowledge |
| Scroll up in Texts, and send | The box empties, and nothing shows |
| Have the board open, and get a ring or restart | The board closes |
| At 320x568 and 200%, have a vote open with Texts, an alert or a long name | Yes, No, the alert's sender and Hang up are pushed off. A long name does that to Acknowledge at 100% |
| At 320x568, look for Invite, or open the board | It is below the fold, and no team is in view |

**Cause.** The page has no one order of urgency, and what has been answered never folds away. `PRESSING` in `web/room.js` does not protect `#status`.

**Test.** `web/tests/open.test.js` has the first, which is expected to fail.
