# A log that had lost its end passed as whole

Area: log. Status: fixed.

**Found by** the second tester of the operator's tools.

**How it showed.** The only file of a log was zeroed long after its last sync. `muster log` said that nothing had been logged,
with status 0. With the last 4 KB zeroed, or a cut, `--verify` passed too.

**Cause.** Any torn end was taken for a power cut's, since nothing said how far the file had been synced. The next start then cut
the evidence off. A file that was missing between two others was not noticed either.

**Fix.** After each sync, a note beside the file takes its length. The note is never synced, so it costs the votes no time and can
only claim too little. A file that is shorter than its note is reported, and is not written to again.

**Test.** `what_was_synced_is_missed_when_it_is_lost_…`, which was not run without the fix. The tester's script failed before it,
and passes.

**Cost.** One small write for each sync. Files of earlier releases have no note.

**What that missed,** as the tester who tried to break it found. A note below the oldest file was ignored, so a log whose only file was gone passed. Every note now counts,
and is deleted before its file.
