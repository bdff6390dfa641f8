# A revocation lost a text and a cancel from before it

Area: messages. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** X cancelled an alert and sent a text as Y went out of range. X hung up, and was revoked later. Y came back, and got neither.

**Cause.** Holders [vouched for a note](text-lost-with-an-expulsion.md) only when a view barred its author. No view bars somebody whom it does not list.

**Fix.** A holder also vouches when it comes to shut the author out, in a seat in which it has held the note with the author in good standing. A seat's first 1.5 s do not count, since the notices follow it.
The cancel goes as [a fact](cancelled-alert-outlived-its-cancel.md).

**Test.** `a_text_outlives_the_revocation_of_a_sender_whom_no_view_bars`.

**Cost.** A look at the notes four times a second while any is owed to a listed member. A text that is taken just before the notice arrives is passed on too.
