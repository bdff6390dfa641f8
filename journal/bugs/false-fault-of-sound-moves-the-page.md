# A false notice moved the page under a tap, and failed CI

Area: screens. Status: fixed.

**Found by** CI, once: the QR code stayed hidden after Invite, in `room.test.js`. A tester (a model) saw the notice after a restart.

**Cause.** A probe logged each change of the page. In five runs of five, a call's start showed "Cannot use the microphone: none is there" for 300 to 600 ms, while the page was still taking up the sound.
On a small screen, Invite moved by 178 pixels as that notice went, and the test's tap came within 150 ms of the move each time. The page refuses a tap on a button that has just moved.
The refusal itself was not caught, so that last step is inferred.

**Fix.** While a page is open, the peer does not tell of the sound card that the page stands in for. The page tells of its own microphone, and the button still says when there is none.

**That was one cause of two,** and the test failed again under load. At each call's start the page also showed "Allow the microphone" while it opened one that was allowed already.
That card hid Invite without moving it. With the microphone slowed by 100 to 850 ms, a probe caught the refusal itself in one run of six: the test aimed
while the card was up, and tapped 430 ms after it went. The page now shows the card only if the browser does not say that the microphone is allowed. The probe then lost no tap in six runs.

**Tests.** "nor is it told so while it takes up the sound for a call" and "a page does not ask for a microphone that it is allowed", in `desk.test.js`. **Cost.** None.

**On a handset** that card, and then "The sound is being connected", came each time the screen was unlocked. Both now wait 1.5 s, which also serves a browser that does not say what is allowed.
The test is "a handset tells that it is taking up its sound only if that is slow". A first one, which watched the start of a call, passed without the fix.

**Not done.** "frozen channels share one card", in `room.test.js`, failed once on five badly overloaded cores: "Regroup TEAM-12" was not there after the tap on "Show them". That is not traced.
