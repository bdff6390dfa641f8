# The microphone opened on an act that was meant for something else

Area: screens. Status: fixed.

**Found by** testers (models), with real terminals and pages.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A tap on Keep microphone open waited 30 s in a stalled peer's socket, and then put the room on the air | An act has no date, and was carried out after the sleep's mute | `Backlog`: after a sleep all input is old, until its reader has found none. An old act that opens the microphone or rings is refused | `stale.test.js`, "a tap from before a sleep" |
| A tap that was slow on its way opened the microphone on the call that had the button by then | It named no call | A press or an opening quotes the call that its screen showed | `stale.test.js`, "a tap that is held up" |
| `o`, typed to mute, opened the microphone on a whole channel, since a rung call had just ended or a sleep had muted | It toggled by the newest state | For a second after the button has changed by itself, `o` can only mute | `the_key_to_mute_does_not_open_what_a_sleep_has_muted` |
| Space was held on the small button, and opened the microphone when it was let go | A browser clicks as Space comes up | There, and over the safety code, Space talks | `stale.test.js`, "Space talks while it is held" |

**Other ways.** A page could quote the time of its scene, but a key cannot, and a handset's scenes can be seconds late while its presses are prompt.
To refuse all acts for a second after waking would fail on a busy machine, which may read them later. A read that a stop cuts short finds nothing, though input waits, so that read must not end the backlog.

**Cost.** A press in the instant between choosing a channel and seeing it chosen is refused, with a message. An urgent press and an alert never lapse.
