# After a crash, texts and urgent presses went to a dead rung call

Area: organisation. Status: fixed.

**Found by** a tester (a model). The person was back on a channel, and a bare `text` gave "0 of 0".

**Causes.** A command that names no call took any rung call first, also a saved one whose other end had gone.
And a closing that seated only the restarted device made a plain call of it, as a regrouping does on purpose. That call never hung up, and came before every channel.

**Fix.** The closing of a rung call is a rung call, so whoever is alone in it hangs up. A saved rung call comes last until it has seated the device with somebody else.
From then on it comes first, even if they go, so that no channel gets what was meant for one person.

**Wrong guesses.** Three tries changed only the ranking of rung calls: by the phase `returning`, by a seat, and by company. The test failed with each, since the call was no longer rung.

**Test.** "after a crash in a rung call", in `outages.test.js`. **Cost.** The first view of such a closing differs, which is part of wire format 4.
