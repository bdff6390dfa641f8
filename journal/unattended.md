# Recorders and gateways follow a person

Area: equipment. Status: decided.

## The problem

The day shift drove off with its tablets on, and the dispatcher regrouped. The radio gateway and the recorder have nobody to press Regroup, so they stayed in the dead call:
0 s of 3 passed in either direction.

A recorder has no microphone, so following costs it no secret. A gateway has one that is always open, so it may follow only somebody who hears it already.

## Who says that a person has regrouped

| Option | What is wrong with it |
| --- | --- |
| Take any offer | A hub passes offers on, so the sender need not have gone. An offer also comes from an ancestor, or from any card holder's call on the channel |
| Follow a member who answers from the new call | A recorder follows a member who has no key, and the gateway would then follow the recorder to that member |
| The same, if its seat is a person's | A dispatcher who talks through `--mic` is marked as a gateway, and types `regroup` all the same |
| Judge by our own survey whether it has the key | It may have restarted while out of reach |
| **The member says so, in its signed answer** | A field in the answer, and an item in the record |

Only the last was built. A person's Regroup, or a fresh press that follows one, notes the call that was left, and the last view whose key the device had there.
The note is saved, and goes along through later moves, for four calls. A device that follows by itself makes none, so it leads nobody.

A gateway that has the key follows if that view is no older than the member's seat. The move is the one that follows a closing: it must unite the bars, and if it
fails the device stays where it was. So it can never found a call.

`--follow-without-key` covers only a gateway that has no key. One that has the key never follows a member who lacks it, since those who have it may still be talking with the radio.

A device with no person knocks at an offer at once. Otherwise, on a large side, it would wait for its turn at that door.

The tests are in `crates/lab/tests/channels/drills/unattended.rs`. The fault search has only persons, so it does not reach this.
