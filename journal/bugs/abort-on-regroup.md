# A regroup in the wrong instant ended the peer

Area: merging. Status: fixed.

**Found by** the review of endurance.

**How it showed.** A frame and then a press came in the wake in which a call with a regroup on offer ended. The peer aborted, with all its calls.

**Cause.** Speaking lets the call work, and so can end it. A call that is over stays in the list until its last frames are handed out,
and commands still found it there. Entering the successor then erased it, just before an `expect` looked for it.

**Fix.** A call that is over is no longer the person's, so every command answers `NoSuchCall`, and no move starts from it or ends in it. The other
five `expect`s of moves are gone as well. One could be reached by a charter that names its own call as an ancestor.

**Test.** `a_press_or_a_regroup_in_the_wake_that_ends_the_call_aborts_nothing`.
