# The source says whether it is a message

Area: voice. Status: decided.

## The problem

`--mic -` took both live sound and whole messages, and they want opposite things. A live source's backlog is old, must be kept from newcomers, and
should be dropped. A message's backlog is the message. The pipe looks the same in both cases, so the peer guessed from the times of arrival, with four
pieces of state in `Intake` and three in `Talk`. It still lost the middle of a long message that followed a join, and a message after a pause
missed a newcomer. Two earlier guesses had leaked sound, and one leak was left: a live source that began with a backlog passed for a recording for a second.

## Options

| Option | Verdict |
| --- | --- |
| A better guess | The two inputs can be the same bytes at the same times, so each guess only moves the fault |
| A WAV header means a message | Live tools write headers too |
| A flag beside `--mic -` | A gateway could then not have both, and a script would not learn when its message had gone out |
| A command, `muster say` | Chosen. It works beside a gateway or a person, and its exit status says whether all went out |

Only the last was built.

## Live sound

A block is now dated twice, and the older date counts: on from the last block that came on time, and back from the arrival of each block behind it.
All seven pieces of state are gone. Two tests that allowed a wrong date for about a second after a stall now allow none.

The price falls on scripts that pipe whole messages. Those are dated before their arrival, so a recent listener misses the start, and live sound behind them
has them dropped. That must not happen in silence, so a source that is a second ahead gets a `sound` event that names `say`. It is not cut off,
because one slip would then silence a gateway for good. A file on standard input is refused at the start.

## Messages

- **Read whole, then queued.** Streaming would begin sooner, but a file that is cut short would be half said before anybody knew. Five minutes take 9.6 MB.
  The limit is checked before the rate is changed, which is the slow part.
- **The call is settled before the pipe is read.** Otherwise a slow source's message would go to whichever call the peer had when it ended.
  Other commands prefer a rung call to a channel. For a message that preference is a guess, so several calls need `--call`.
- **It moves on only as frames go out.** The session hands out each frame's samples and takes back the encoded frame, so the encoder stays off the peer's thread.
  A held speaker learns of room only by talking, so a held message sends silence in the meantime.
- **Once it plays, a poor listener does not stop it.** At first it waited whenever nobody followed. After 10 s of a full network, a message of 10 s then came in 21 scraps over 57 s, and 364 of its 511 frames arrived.
  Now it comes in 5 parts over 17 s, and 300 arrive. Each is one run, beside four talkers who share 400 kbit/s.
  Nobody acknowledges frames, so what the network loses stays lost, as in any talk.
- **It gives way to the microphone.** A device numbers its frames across all calls, so it cannot talk on two at once, and mixing would garble both.
  Live sound cannot wait, and a message can. Each has its own encoder, so neither shapes the other's frames.
- **It is not rewound after a wait.** Half a second of repeat would help the ear, but would give a newcomer sound that was said before its seat.
- **It is no press.** A script cannot vouch for a list that nothing proves, so on an unverified call it fails.
- **It lives as long as its command.** So nothing is aired hours later that nobody still waits for, and there is no timer.
