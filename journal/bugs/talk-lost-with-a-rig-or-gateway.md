# Talk was lost with a rig or a gateway, and its speaker was not told

Area: equipment. Status: fixed.

**Found by** a tester (a model), with real processes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A cable came out, or `rigctld` restarted at once, while talk was aired. Words were lost with no `not_heard` | A failure is noticed only at the next reading of the key, and what was aired until then counted as sent | The last 3.5 s count as unaired if the key comes up unasked, or cannot be let go |
| Talk waited for a busy frequency, and the gateway was stopped or killed | Only the gateway knew that it waited | It tells each speaker so, every 0.4 s. A speaker names a gateway that goes or restarts within 2 s of such a word |

**Tests.** `a_speaker_is_told_of_waiting_talk_that_is_lost_with_the_gateway_or_its_rig` and `talk_that_was_on_the_air_as_the_key_came_up_counts_as_unaired`.

**Cost.** A new item on the wire. A speaker may be told of talk that did go out just before the failure.
