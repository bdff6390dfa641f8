# A gateway that keys a radio

Area: equipment. Status: decided.

## The problem

A gateway was a pair of pipes, with no key, squelch or time-out. Two of them that heard each other's radios kept a message of 2 s going for all the 30 s that were watched,
and a stuck `muster talk` was still open after 190 s.

## Two on one frequency

Each of these was worked through on paper against two sites, where a handheld reaches only North, and North and South hear each other.

| Option | Verdict |
| --- | --- |
| Half duplex | North sends the handheld to the call. South, whose frequency is clear, airs it. North hears that, and sends it again. Neither ever sends and receives at once |
| Also drop a gateway's talk that begins while our own radio is busy | South's radio is never busy |
| Recognise an echo by its sound | Through two codecs and a radio, after a wait of unknown length. A miss is a loop, and a false match cuts off a voice |
| Never air a gateway's talk | Right, but `--mic` marks announcements and piped microphones as gateways too |
| **Never air a radio's talk** | Chosen. It took a fourth kind of seat, which also lets members be warned of the one kind that gives their words away |

It costs the patch between two radio nets, so that is a switch, `--patch`.

A pair of pipes is also how a script takes part in full duplex, with other scripts, so neither that rule nor half duplex will do for it.

| For pipes | Verdict |
| --- | --- |
| Withhold sound that repeats itself | Not built: a steady tone or a beacon repeats too, and a false match is a gap |
| Lower the microphone while the call talks | Not built: it misses the handheld that only North hears, where North plays nothing |
| **Play other gateways 3 dB lower** | Chosen. Every loop has that step, and nothing is ever cut. The message of 2 s ends after 4.2, 4.3 and 4.4 s, where it lasted all 30 |

A radio path with a gain of over 3 dB still loops. More loss would cover more, at the cost of every pair of scripts, and was not measured.

## Letting go of the key

`rigctld` holds the key when its client goes, and a peer that is killed or stopped runs no handler. A watchdog thread dies with it. So a second process holds the key, for as long as it is asked again within a second.
It is asked from where the sound is played, so a hung sound card lets go too.

## The first syllable

A fixed delay would have to cover the slowest rig. Instead talk queues until the rig has answered, and then for the lead. The same queue serves a busy frequency.
In the other direction the mouth's own squelch was not used: after the silence of our own transmission it takes the returning hiss for speech, for as long as it needs to learn it again.

Against the dummy rig, in eight transmissions of one second, from a peer on the same machine:

| | Seconds |
| --- | --- |
| From the talker's first sample to the key | 0.14 to 0.16 |
| From the key to the first sound, with a lead of 0.3 | 0.41 to 0.42 |
| Sound aired | 1.01 |
| From the last sound to the key's release | 0.83 to 0.85 |
| From SIGTERM, SIGKILL and SIGSTOP to the release, once each | 0.13, 0.07 and 1.01 |

## RTP

Anybody on the network can send it, and a panic ends the program. The test with damaged packets found one at once: the Opus decoder, asked to make up a lost packet of the length of the one before,
panics on some lengths. Losses are now made up only in steps of 20 ms. A million random packets after that found nothing more.

## `muster talk`

It ends after three minutes, a usual limit on radios. `--no-timeout` gives the old behaviour. The page's open microphone has no limit: a person sees it, and a rung call uses it.
