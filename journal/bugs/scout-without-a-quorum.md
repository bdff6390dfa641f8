# A scout set out just after its quorum had gone

**Open, with no test.** Found by a developer (a model), and judged by another from the timeline and the code.

**How it showed.** `left_call_gains_a_companion` on seed 123 broke `minority`, on a build with changes for thin links that this release lacks. That seed holds here, and none of those changes touches the rule.

| s | |
| --- | --- |
| 9.27 | A split leaves peer 5 with three others |
| 9.94 | It counts the votes for a view of eight that seats it, and goes live. Four of eight are no quorum |
| 11.30 | It still believes in one, and sets out to scout a relative. The checker allows 2 s from the split, and this is 2.03 |
| 11.38 | The relative seats it |
| 11.88 | It finds itself cut off, and gives that seat up |

**It is the product's fault.** Only a branch with a quorum may try another unasked. The seat was a silent one, for 0.6 s: no microphone moved, and `secrecy` held.

**Cause, by reading.** `has_proven_quorum` counts each member whose last status says that it has taken its seat, for as long as it is taken to be in touch.
Peer 5 seems to time that from its own entry, which came after the split. So it notices 2.6 s after the split, where the others on its side take 2.5.

**Not tried.** A scout could count only members whom it has heard, or heard of, since it entered the view.
