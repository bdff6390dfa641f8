# A link went on repeating a text to somebody who had been expelled

Area: secrecy. Status: fixed.

**Found by** the check from outside, in `notes_and_the_expelled`, on 2 of 9 runs.

**How it showed.** A member was expelled in a dead spot, and got the text that it had been owed 30 ms after the heal.

**Cause.** The courier had stopped giving it, but a link repeats a reliable message for seconds.

**Fix.** Before the links transmit, envelopes are taken back from whoever has lost its seat or is shut out.

**Test.** `no_link_goes_on_repeating_a_text_to_somebody_who_has_been_expelled`.

**Cost.** For two minutes after an envelope, a look at its receiver every 20 ms and at each change of membership. Parts of a spread that are already on their way are not taken back.
