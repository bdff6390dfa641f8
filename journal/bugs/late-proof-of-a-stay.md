# A stay's proof comes too late, and a text is declined

Area: messages. Status: open.

**Found by** the search, as an alarm of `integrity`: `left_call_gains_a_companion.toml` in `crates/lab/tests/found`, with `--seed 5145`. It was traced from the timeline, on a build from before [the fix for recoveries](recovery-proves-a-leavers-old-disk.md). It is a third way for [a restarted reader to decline a text](restarted-reader-declines-a-text.md).

**How it shows.** Peer 2 counts its text of 1.883 s as *3 of 3*, and the checker wants peer 9 among the readers. Those three have it, and the author names the other seven as lacking it, peer 9 too. So the text is missed, but nobody is misled.

| Time (s) | What happens |
| --- | --- |
| 9.33 | Peer 9 restarts on an intact disk, among a minority of its branch |
| 12.76 | After a heal, that branch seats it again. It has not yet heard |
| 13.26 | It arrives in peer 2's regroup, with its stay unproved |
| 13.40 | It installs the view that seats it in the branch that it has left |
| 14.21 | Peer 2 gives it the text, and one round trip later names it as lacking |

**Cause.** The timeline does not show a refusal, so that step is by reading. `take_proof` is called once, on arrival, and the proof came 140 ms later. The checker's `unproved_moves` goes by which seat was chosen first, and not by which the reader saw first, so it excuses nothing here.

**No fix was tried.** The proof should be taken for as long as the old branch is held. That would mend this seed, but not one where the text comes first. For that the checker would have to go by what the reader saw.

**Test.** None but that seed. The known issue is that of the restarted reader.
