# A real peer explains itself

Area: testing. Status: decided.

**The problem.** The lab can print a timeline of any simulated run. A real peer could say only what its screens show, and its log holds names and texts.
So a fault in the field, such as a join that took ten seconds, left nothing that could be sent to a developer.

The vote and the host now give `tracing` an event for each change of state. `muster report` prints the last 2,000.

| Choice | Taken | Not taken, and why |
| --- | --- | --- |
| What an event holds | Fields picked case by case, in two files, with no catch-all for a `Trace` or an `Event`. A new kind does not compile until somebody has decided what it may show | `{:?}` of each. Traces hold keys, and events hold names |
| A branch's id | Its first four digits | The whole of it gets a knock answered |
| Whose events | Muster's own | The WebRTC and echo libraries use `tracing` too, and we do not control what they print |
| Where they are kept | In memory, always | A file, or a switch. A file is one more write that can hang or fill a disk, and a switch is off when the fault comes |
| Who answers | The thread of the command's door | The session. A peer that is stuck is the one whose report is wanted |

**What it lacks.** The history ends with the process, so a crash leaves only its panic message. Links, routes and notes give no events: `muster doctor` shows the paths as they are now.
The cost was not measured by itself. It is some five formatted lines for each view. With no subscriber, as in the simulator, it is one comparison for each event.
