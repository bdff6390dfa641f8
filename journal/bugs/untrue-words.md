# Commands said what was not so

Area: screens. Status: fixed.

**Found by** the trial of a deployment.

Each was met by using the commands as a new user would.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `talk` said "The microphone is open" while it was withheld for a bar | Only followers were told of the bar | `talk` prints `withheld` in its place, and again when that ends | `whoever_remembers_a_bar…`, `talk_says_open_while_withheld` |
| "The vote to expel guest Max is carried", of a verified member | The result was worded after his card had stopped counting | The result names him as the question did | `expelled_member_called_guest` |
| "Busy with somebody else", when the call was with the caller | The answer does not say with whom | The words no longer guess | `each_way_to_fail_has_its_own_status`, `ring_busy_with_the_caller` |
| `ring` beside `up` died of Ctrl-C, and did not exit with 35 | Only a peer handled signals | The command cancels the ring, and waits for its end | The same, and `ring_cancelled_status` |
| `status` said "On the air" to somebody alone, and marked no urgent speaker | It printed only the phase | It uses the screens' words, and `URGENT` | `one_person_is_told…`, `an_urgent_press_is_told…` |

A full disk's message now also says that the device cannot join.

**Cost.** A script that starts `talk` and waits for `microphone` gets `withheld` instead, while a barred device has a seat.
