# A page was slow to find its peer again, and kept an old refusal

Area: screens. Status: fixed.

**Found by** a tester (a model).

| How it showed | Cause | Fix | Test, in `outages.test.js` |
| --- | --- | --- | --- |
| After minutes with no peer, the page took 5 to 10 s to come back | It tried a socket twice a second, and Chromium holds sockets back after many failures | It waits for its icon to be served first | "a page opens no sockets to a dead peer" |
| "On the air" stood beside the refusal of the card before | A problem stayed for 8 s, whatever happened | A change of holder clears it | "the refusal of one card goes" |

**Wrong guess.** The first try never came back at all, since the page's own policy forbade the request. It now allows that one address.

**Cost.** None.
