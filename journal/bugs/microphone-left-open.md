# Microphones that opened, stayed open or stayed shut unasked

Area: secrecy. Status: fixed.

**Found by** the reviews of the operating system's edge and of endurance, and the trial of a deployment.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Closing the page after answering a ring left the system's microphone live | Only a press counted as the page's doing | Ringing and answering count. So does Open after a Release, which had cleared the same flag |
| A ring placed on a page that was then closed opened it when answered | The ring opens it later, by itself | Such a ring connects muted |
| Pasting `hello` opened the microphone, and `why` hung up | Text was keys | Bracketed paste. Where a terminal has none, three different letters in one burst are text |
| When `muster talk` ended, a gateway was mute for good | The end of a `talk` muted the call, and a gateway has no button | For a gateway it ends only the command and the urgency |

**An option that was dropped.** Refusing a `y` that comes just after its question would also drop the quick `u`, `y` of
somebody in danger, and would not stop the `o` in `hello`.

**Tests.** `a_page_that_is_closed_leaves_no_microphone_open_now_or_later`, `pasted_text_is_not_taken_as_keys`,
`a_gateway_goes_on_sending_after_a_talk`.

**Cost.** Closing a page that has ever rung or answered mutes, even if something else has opened the microphone since.
An unmarked paste of one or two different letters is still keys.
