# The radio check

Area: screens. Status: decided.

**The promise.** What a screen says of hearing is true within 2 s. The checker judges it by the frames that each listener played, and by nothing else.

**What it found.** 73 of 584 seeds broke it (from 2,000,000,000, up to 24 peers, with `--screens`):

- A listener was counted though it played nothing. Its beats passed, and its complaints did not, or it no longer took the speaker for a member.
- One was shown as losing the sound long after it heard well again.
- *Last heard by* counted those who had lost words and could not say so.
- *Nobody heard that* was said of a press that all had heard, while another branch of the call was being hung up.

The first three have one cause: silence was taken for hearing.

**The options.** More rules about presence would each have mended one seed. Steady receipts from every listener cost the same when nobody looks, and cannot be rationed by the speaker.
So the speaker asks, and only while it talks and has a screen. The answer is a bitmap of the frames played. A press counts as heard in full only by those who vouch for it.

**Wrong guesses.** At first whoever had not answered in time was doubted. Where questions were rationed, that showed good listeners as out of range: now it takes three tries, the last of them recent.
And frames were noted only when sent, so a branch that sent nothing went on counting its members.

**Not judged.** A press of under 15 frames, a count of a press that is too low, and a listener who hears but whose answers cannot get back.

**Where it stands.** 4 of 1,006 fresh seeds break the promise (from 2,000,002,000, up to 24 peers), each for 2.1 to 2.8 s. Two count a listener who plays nothing, and two doubt one who plays it all.
They were not traced. It also breaks on thin links, and where many talk, since they share the questions: `a_listener_whom_no_sound_reaches_is_not_counted_while_thirty_talk` is marked.
A listener is counted again once it has played 20 frames in a row. Judged by 40, one who came back amid churn stayed doubted for 2.3 s.

**A handset** is one hop further than the check goes. Its page adds the count of packets that it has got to each answer, and 20 that are missing between two answers are told as an outage.
Quicker stamps were the other way, but a page that is only busy would then have seemed to lose words.
