# The text box lost and moved words, and the screens hid what did not fit

Area: screens. Status: fixed.

**Found by.** Testers (models).

**How it showed.** "don't cross the bridge" arrived as "cross the bridge". A draft went to another channel or the next shift, or was lost. Nothing told of more cards or texts, and a phone showed a question's buttons without it. The terminal marked texts as read that it never drew, and one number both acknowledged and cleared an alert.

**Cause.** The focus stayed on Send. There was one draft and one unsent text, tied to no call or person. Reading meant opening the board, and a number went with a card, whatever it offered.

**Fix.** The focus returns to the box. Drafts and unconfirmed texts are kept by call and device. What is out of sight is counted. The terminal pages through texts and marks those that it has drawn, and each choice has its own number.

**Test.** web/tests/drafts.test.js, and two in tests/commands/terminal.rs.

**Cost.** A draft is in the tab's session storage until the device changes hands.
