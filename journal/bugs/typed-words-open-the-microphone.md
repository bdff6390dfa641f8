# Typed words opened the microphone

Area: screens. Status: fixed.

**Found by** testers (models).

**How it showed.** Over a slow link, `t` and the first letters of a text reached the terminal together. No text was sent, and a later `o` left the microphone open.
On the page, a ring, a stall or Acknowledge took the keyboard from the text box. The rest of the text was lost, and each Space was a press.

**Cause.** The terminal dropped the bunch as a paste, with the `t` that would have opened the box. Both screens judged each later key by itself.

**Fix.** In the terminal a bunch that starts with `t` goes into the box, and waits for an Enter of its own. If a key that opens a box is lost, the words after it do nothing until a rest of 1.5 s. `u` and `y` still work.
On the page, `typing.js` gives a run of typing to the box in which it began, wherever the focus is.

**Wrong guess.** At first every ignored paste silenced the keys after it. `pasted_text_is_not_taken_as_keys` failed, and rightly: somebody who has pasted by mistake must be able to talk at once.

**Tests.** `a_text_whose_first_keys_come_in_a_bunch_is_sent_whole`, and "typed words go into their box" in `stale.test.js`.

**Cost.** An unmarked paste that starts with `t` opens the box, which Esc closes. On the page, Space does not talk for 1.5 s after the last letter of an unfinished text.
