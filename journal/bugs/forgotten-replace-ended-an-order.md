# A forgotten *Replace it* ended an evacuation

Area: screens. Status: fixed.

**Found by** a tester (a model).

**How it showed.** A dispatcher tapped Replace it, and Back. The next order, to one channel, ended the evacuation for everybody. And if the order was cancelled meanwhile, or the peer restarted, the form turned into an order to everybody.

**Cause.** The form kept what it replaced, and neither it nor the question named that. An empty list of channels meant "the same" in one state and "everybody" in the other.

**Fix.** An empty form opens as a new order. Otherwise the form and the question quote the order that will end, with its channels, and the question goes if that order does. The form then takes that order's channels, and says that it is now a new one.

**Tests.** *an order is replaced only by a question that names it* in `web/tests/unread.test.js`, which fails without the fix.
