# Three small faults of the page

Area: equipment. Status: fixed.

**Found by** a walk through the page as a new user.

- **A double click on Start a call made two calls.** Both clicks came before the page heard of the first call. The peer now
  ignores that gesture while it shows a call. Test: `two tablets with no card…`.
- **Find a person missed Søren, Łukasz and O’Neil** for `soren`, `lukasz` and `oneil`. Unicode does not take those letters
  apart. A table in the page would have repeated the one that ringing uses, so the scene carries that spelling. Test: `one of 60…`.
- **The Speaking line and the urgent bar cut names off on a phone.** They were held to one line. They now wrap, up to a fifth of
  the screen each. The cost is that the lists below move when a long name appears; the talk button does not. Test: `narrow.test.js`.

The button also clipped the names of those who would hear in a side call. That text went with the side calls.
