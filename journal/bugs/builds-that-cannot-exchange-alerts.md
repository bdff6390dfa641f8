# Two builds shared a call, passed no alert, and did not say so

Area: storage. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** In a team that was half updated from `9a6fb81d`, all heard each other, but alerts and texts reached only the sender's own build. `other_version` never came.

**Cause.** The notes' envelope and two messages had changed, and the wire's version had not. Nothing tied one to the other.

**Fix.** Datagrams and tickets are of version 4, and a test pins that version's encodings.

**Test.** `the_encodings_are_those_of_this_version`. It failed on a narrowed field, a new flag and a longer alias. For its limits, see [Versions](../../docs/reference/formats.md#versions).

**Cost.** 0.5.0 cannot talk to 0.4.0, and refuses its tickets.
