# The screens were wrong about who hears

Area: screens. Status: fixed.

**Found by** the trial of a deployment.

**How it showed.**

- While a merge waited for a vote on a bar, a talker was told "Heard by 6" when 3 heard.
- Two of four died, and one of the others regrouped. For 15 s the one who stayed was told "Nobody can hear you", and saw the
  other marked both "speaking" and "out of touch", while they heard each other. The one who moved was told that she was alone.
- Listeners outside the list were counted in the places of dead members.
- A mover's log dated all that had happened in the other call at the moment of the move.

**Causes.** A peer that waits to merge has a seat and plays nobody there, yet said that it listened. The count came from the shown
call alone, though a call that was just left still carries the microphone. The tiles came from presence, which is about votes.
Views of a call that is being tried reach the log only once it is shown.

**Fix.** `Peer::listeners` is the one answer, over every call that carries the microphone. The count, the tiles, the headline and
`status` use it, and those outside the list are named. A peer says that it is deaf in a call while it waits there for its bars. Each
view carries its age.

**An option that was dropped.** A peer could be deaf in every call that it is trying. But a speaker sends nothing to a doubtful listener that
is deaf, which risks a gap at every move.

**Tests.** `heard_by_while_merging`, and `frozen.test.js` in a browser. No message changes.
