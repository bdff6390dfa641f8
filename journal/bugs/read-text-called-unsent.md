# The page said "NOT sent" of a text that had been read

Area: screens. Status: fixed.

**Found by** a tester (a model), with real processes. It came of the fix in [text-lost-with-its-rung-call.md](text-lost-with-its-rung-call.md).

**How it showed.** The phone stopped hearing its laptop just after the text had gone, and the call then ended.

**Cause.** The page knows only that it never saw the text in a scene.

**Fix.** It says that the text may not have been sent.

**Test.** `a text that the line has lost is told of, though its call has ended` demands those words.
