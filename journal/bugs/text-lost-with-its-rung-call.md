# A handset's text was lost with its rung call

Area: messages. Status: fixed.

**Found by** a tester (a model).

**How it showed.** A text was sent while the phone was out of range, and the call ended before the phone was back. Nothing said that it had not gone.

**Cause.** The page put it back in the draft of a call that no longer had a box.

**Fix.** Such a text is shown as a notice, with its words, until the tab is closed or the device changes hands.

**Test.** *a text that the line has lost is told of, though its call has ended*, which fails on 0.6.0.

**Not done.** In a call that goes on, the text is back in its box, and no notice says so.
