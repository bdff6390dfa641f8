# Walking through a deployment as a new user

Area: testing. Status: measured.

The field guide was followed from seven empty homes, in network namespaces on a bridge with multicast
DNS: enrol, go up, open a channel, ring, revoke, split 2/2, regroup, heal, read the log, lose power. The
page was looked at in the same states. All the tests passed beforehand. They read JSON events, and look
only for those that they expect, so none of this had shown.

| Seen | Cause | Now |
| --- | --- | --- |
| After a merge, the log of those who moved had nothing of the new call | A merge's views are hidden until it succeeds, and the log drops talk in a call of which it has no view | Those views are kept, and told when it succeeds. Logging only the view that is shown was tried first, and left out the vote that seated the device |
| A hang-up in a frozen call left the log without its end (found by the check from outside) | The log waited for the others to record it | It ends when the peer stops waiting |
| A revocation printed a fresh secret ticket on every member of a channel, which under systemd means in the journal | An expulsion replaces the ticket, and each replacement was printed | Only where somebody has used `invite` |
| When a channel was opened, most of those waiting were told that it was cut off, and to open another | A call that has just seated its second member has no majority until it hears from them | Told only if it lasts a second |
| An expelled device that was `up` said nothing | The narrator left the reason to the exit, and `up` does not exit | Only `call`, `join` and `ring` leave it to the exit |
| An idle page said "Cannot use the microphone", on a device whose browser had one | The page lets go of its sound while idle, which uncovered an old fault of the sound card | Faults show only while sound is needed |
| `leave MED-1` worked and `invite MED-1` did not | | `status`, `invite` and `regroup` take the name too |

The first guess for the false "cut off" was the door's verdict alone. With that mended it was still
seen, since a seeker also concludes it from any answer that says "no majority". So the wait is in the
session, where it covers every source.

Running the drill of a split team 224 times showed that its cut leaked in 11. After an early merge some
peers knew each other's real loopback ports, and went round the test's switch. `doctor` showed those
paths. The product was right, and the drill now starts from one call.

Rosters, cards, notices, tickets and backups were also saved again in 125 other ways (encodings, line
ends, separators, titles). Each gave the same result, or a message that named the cause, or differed only
by a name that had been changed on purpose.
