# An alert lived and died with a call on the screen

Area: messages. Status: fixed.

**Found by.** Testers (models).

**How it showed.** An alert vanished, unacknowledged, when a rung call ended or its reader restarted alone. A text went the same way. An alert went only to a dead member, a recorder or a rung call. A cancel skipped a channel that had been left.

**Cause.** Notes were shown, sounded and cancelled only for the calls that the screens listed. Company meant a second seat, whoever had it.

**Fix.** The board keeps each call's title, and shows what waits in any call. An alert is raised in every call unless a person who is in touch can get it in a lasting one, and that is looked at until somebody acknowledges it.

**Test.** The first four in tests/commands/notes/kept.rs.

**Cost.** One alert can stand in several calls, and is acknowledged in each.
