# A box cut a list of channels, and made a new one of the stump

Area: screens. Status: fixed.

**Found by** a tester (a model).

**How it showed.** "SHELTER-1, SHELTER-2, MED, LOGISTICS" put people on a channel LOGIS.

**Cause.** The box had the `maxlength` of one channel's name. `maxlength` cuts in silence, so a long order that was pasted lost its end too.

**Fix.** Those two boxes have no limit, and the others refuse what is too long, with the limit. Only an alert's words are still cut, at 1,000 characters, since an alert must never be refused.

**Tests.** *no box cuts what is typed into it* in `web/tests/unread.test.js`, which fails without the fix.
