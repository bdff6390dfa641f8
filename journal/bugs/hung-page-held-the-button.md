# A page that hung kept the system's microphone on the air

Area: screens. Status: fixed.

**Found by** the third tester of the clients.

**How it showed.** The browser stalled with the button down. The person let go, and 8 s of the room went out through the sound
card.

**Cause.** After half a second the sound card takes the page's place. Only a page that closed muted.

**Fix.** The sound card does not carry on a press that began before its page fell silent.

**Test.** `a_press_ends_when_its_page_hangs_and_a_later_one_does_not`, and the tester's script in a real browser.

**Cost.** After such a stall the button must be pressed again.

**What that missed and broke,** as the tester who tried to break it found. A second window kept the one pulse alive, and carried on the press. And a stall of
the peer itself passed for the page's. Each page now has its own pulse, and 100 ms to catch up (`another_window_does_not_carry_on_…`).
