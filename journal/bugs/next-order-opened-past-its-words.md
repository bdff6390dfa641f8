# The next order opened past its words

Area: screens. Status: fixed.

**Found by** a tester (a model).

**How it showed.** On a screen of 320x568, a reader scrolled down to Acknowledge and tapped it. The next order showed only its last lines, with Acknowledge under the same finger. Enter twice acknowledged two.

**Cause.** One section shows each order in turn, and kept its scroll and its focus.

**Fix.** When the order changes, the page goes to its top, and the button gives up the keyboard. The guard on buttons that have just changed their meaning already covered a quick second tap.

**Tests.** *the next order opens at its top* in `web/tests/unread.test.js`, which fails without the fix.
