# Mending a damaged card deleted notes

Area: storage. Status: fixed.

**Found by.** A tester (a model).

**How it showed.** `init` with the device's own card, as the error advised, deleted its standing alert and an unsent text.

**Cause.** A home that would not open was not checked for notes. And only a saved call could show that it was the same device.

**Fix.** The notes show whose the home is: the device that last wrote one under the home's name.

**Test.** `a_damaged_card_costs_no_note`.

**Cost.** If the saved name is damaged too, nothing shows whose they are.
