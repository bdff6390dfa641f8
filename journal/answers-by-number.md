# An answer names its question

Area: transport. Status: decided.

**Problem.** Two marked tests showed one fault. At a hung terminal, `y` answered whichever question was open by then. On the page, a card named a device,
so all of a newcomer's tries shared it, and it could say "You said no" after a yes. Both screens guessed what the person had seen.

| Option | Why not |
| --- | --- |
| A reading time from the last write, as in 0.3.0 | The kernel's buffer takes a frame that nobody sees |
| Ask the terminal for its cursor | A terminal that never replies could never vote. Not built |
| Carry the protocol's `PollId` | It has up to 20 digits. An expulsion's id is also used again, once its failure is forgotten |
| **A number from the peer, never given twice in a run** | Chosen. It costs one more key, or more after the ninth question |

The terminal, the page and `muster vote --question` all send that number, and one place turns it into one vote. The receipts for drawn frames are gone, and
so is the terminal's wait of 0.7 s. `muster vote yes NAME` is as it was: it names a device, and so answers each of its open tries.

**Digits are also channels.** So an answer's letter takes all digits that follow it, also when no question is open. Otherwise a stale `y7` would choose channel 7.
For the same reason `d` no longer clears the missed rings: a stale `d3` would have cleared them and changed the channel.
An answer needs no Enter. The terminal offers the oldest question, so a stale number is never larger than the open one, and `y12` cannot pass for `y1`.

**Hanging up.** The receipts also kept `h y`, typed twice, from ending two calls. Giving each call a fixed number fails when the keys fall back to the first call,
whose bare `y` begins every other answer. So the number counts the changes of call, and only rises. With one call it is still `h y`.

**Which try is the later?** Only the order of arrival tells, and a member's repeated answer can bring a dead try after the live one. Hiding the replaced try for good
would then hide the live one for five minutes. Showing it as soon as its replacement closes would bring back a dead card for up to 10 s after a no.
So it stays hidden for 15 s, by when a dead one has lapsed, and is then asked under a new number. No test stages that order.

**Unasked answers.** The peer notes which votes its person has answered. Any other answer of its own reads "Your device said yes by itself".
That also covers the no to a revoked newcomer, which the question's kind would not show.
