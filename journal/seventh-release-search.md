# The search with guests and revocations, before 0.7.0

Seeds of up to 12 peers, by first violation. It was run after the fixes of guests, and before [the last ones of tickets](bugs/cancels-slipped-through-a-merge.md).

| Seeds from | Played | `time` | `progress` | Unchecked | Safety |
| --- | --- | --- | --- | --- | --- |
| 100000002000000 | 1,107 | 15 | 40 | 4 | 1 |

The failures of `time` and `progress` are not traced.

## The alarms

| Seed | Alarm | Traced to |
| --- | --- | --- |
| 100000002001248 | `secrecy`: a revoked device played four frames | The checker, which is left as it is. A paused speaker resumed. In one instant of the simulator it installed the view that seats that device, sealed four frames, and only then learnt of the revocation and drew a new key. The record does not order what happens in one instant |
| 100000001000132 | `minority`: a call is opened unasked | [A bug](bugs/call-opened-beside-a-guest.md), now mended |
| 30000000000224 | `secrecy`: a note under an older view | [The checker](bugs/note-sent-under-an-older-view.md), now mended |
| 100000001000573, 794 and 1040, and the four unchecked above | The run stopped before a drop | The lab. Each kills a device that has been revoked, 100 ms before the end, and the run ends before any drop is due. No promise is broken |
