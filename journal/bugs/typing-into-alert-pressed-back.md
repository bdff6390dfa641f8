# Typing into Alert pressed Back, and then opened the microphone

Area: screens. Status: fixed.

**Found by** a tester (a model).

**How it showed.** Somebody clicked Alert, typed "man down at the north gate" and pressed Enter. No alert was raised. The form for orders did the same.

**Cause.** A dialog opens with the keyboard on Back. The letters went nowhere, the first Space pressed Back, and the rest talked.

**Fix.** A letter that is typed while a dialog is in sight goes to its first box, in every dialog. Alert also opens with the keyboard in its box, so that Enter alone raises it. That box has `inputmode=none` until it is tapped, since a phone's keys would cover the answers. No real phone has tried that. Enter now acts when it goes down: on its way up, the Enter that opened the question would have answered it. An order that came in mid-sentence covered the question and swallowed its Enter, so it now has only its card until the question is answered.

**Tests.** *words that are typed straight into Alert or Orders go to its box* and *an order does not cover an alert that is being typed*, in `web/tests/unread.test.js`, which fail without the fix.
