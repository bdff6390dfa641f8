# The checker saw neither what the removed played nor what a minority did

Area: testing. Status: fixed.

**Found by** the review of the checks.

**How it showed.** `8284b24` passed 106,741 seeds of the search with no fault of promises 1 to 4, while real processes broke
promises 2 and 4 with default settings.

**Cause.** Secrecy was judged against each frame's own view. A frame under an old view's drawn key, sent to somebody whom the speaker's
newest view had dropped, was right by that measure. Promise 4 was judged for each call id, so a side call under a new id had its own
majority by construction.

**Fix.** Two rules, which share nothing with the product.

- `check/removed.rs` holds each played frame against what its speaker knew when it sealed it. It fails if the speaker was seated and its
  newest view of that call omitted the listener, or if it knew the listener to be barred.
- `check/unasked.rs` fails on a seat in another call that no act of its person, closing or quorum led to. An ordinary press counts only
  for somebody who cannot talk in their own call. It also fails on a call that opens by itself after 2 s in reach of a frozen one.

**Shown by** `check/tests/removed.rs` and `unasked.rs`, on made-up histories. On the product of `8284b24`, of the 670 seeds below 900 with up
to 12 peers:

| Rule | Seeds on which it is the first violation |
| --- | --- |
| Played from outside the speaker's newest view | 20, with that rule alone |
| Played by somebody known to be barred | Seeds 19, 119 and 737 have it, once a bar that was only shown counts as known |
| Seated in another call unasked | 149 |
| Opened unasked beside a frozen call | 3 |

**Wrong guesses.**

- The record rounds a frame's time up to 100 µs. Taking the earliest possible time blamed 44 more seeds, each for about one frame sealed just
  after a view that *added* the listener. Both ends of the interval are tried now.
- A record that is restored only to finish hanging up is no call that the device holds. The record has a note for that.
- A seat that nobody took up may come from a request that its sender has since withdrawn, so only seats that were used are judged.
- Dropping a call from the held ones when it ends would have let drift pass, since drift closed the old call first. A move frees a device of nothing.

**A changed fixture.** The made-up histories let a speaker go on under the old view for the 10 ms between installing and saving the next. That is
a leak by the new rule, so those frames no longer reach whoever the speaker knows to be out. No assertion changed.

**Cost.** The checker keeps 16 more bytes for each frame sealed.
