# An escape sequence that came in two parts opened the microphone

Area: screens. Status: fixed.

**Found by** a developer (a model), from a tester's lead.

**How it showed.** The terminal reports a lost focus as Escape, `[` and `O`. If a slow link delivered the Escape alone, the `O` opened the microphone. F1 to F4 did the same.

**Cause.** crossterm takes an Escape with nothing behind it for the key, and the rest for letters.

**Fix.** For 1.5 s after an Escape, keys that spell the rest of a sequence do nothing.

**Test.** `the_rest_of_an_escape_sequence_that_a_link_has_split_is_no_command`, which failed before.

**Cost.** With Caps Lock on, `O` does nothing just after Escape, and neither does the letter that follows it. The Escape still closes a sheet, or the box of a text.
