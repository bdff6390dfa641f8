# The codec, and the way to the sound card

Area: voice. Status: decided.

## Problem

Frames must all be one size, survive 10% loss, and cost little. The program must build with only
Rust and a C compiler, which rules out the usual bindings: libopus wants cmake, and `cpal` wants
ALSA's headers.

## Which Opus

A throwaway program coded 61 s of two Piper voices at 32 kbit/s, hard CBR, and dropped a seeded 10%
of the frames. There was no jitter buffer. Times are per frame, on a busy machine.

| crate | rate | complexity | loss told | encode, µs | decode, µs | STOI | 10% lost, concealed | 10% lost, with FEC |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `opus` 0.4 (libopus) | 16 kHz | 5 | 20% | 372 | 14 | 0.990 | 0.926 | 0.979 |
| `ropus` 0.12 | 16 kHz | 5 | 20% | 358 | 20 | 0.989 | 0.873 | 0.969 |
| `opus-pure` 0.2 | 16 kHz | 5 | 20% | 347 | 13 | 0.989 | 0.926 | 0.979 |
| `opus-pure` | 48 kHz | 5 | 20% | 252 | 33 | 0.983 | 0.919 | 0.971 |
| `opus-pure` | 16 kHz | 5 | no FEC | 325 | 14 | 0.997 | 0.923 | |
| `opus-pure` | 16 kHz | 5 | 10% | 371 | 16 | 0.991 | 0.928 | 0.979 |
| `opus-pure` | 16 kHz | 9 | 20% | 610 | 16 | 0.990 | 0.927 | 0.980 |

All made exactly 80 bytes every time, and both Rust decoders survived 200,000 random frames.
`opus-pure` matches libopus to a thousandth, and has no dependency or build script; `ropus` conceals
clearly worse. It is young, which is the risk. The frames are standard Opus and only `codec.rs`
knows the crate, so it can be replaced without a change on the wire.

16 kHz beat 48 kHz on every score and decodes in under half the time: at 80 bytes, the band above
8 kHz takes bits from the one that carries the words. FEC costs 0.006 when nothing is lost, and gains
0.05 at 10%.

## Complexity

The first choice was 5. Then a speaker in a real call of 60 used 11% of a core, of which the
encoding thread was 3.

| complexity | encode, µs | STOI | 10% lost, with FEC |
| --- | --- | --- | --- |
| 0 | 95 | 0.984 | 0.969 |
| 1 | 94 | 0.986 | 0.970 |
| 2 | 227 | 0.988 | 0.974 |
| 3 | 228 | 0.989 | 0.976 |
| 5 | 271 | 0.991 | 0.979 |

At 1 the same speaker used about 9%. Most of the rest is sending to 59 listeners. But that level
[drops the start of sudden sounds](bugs/sudden-sound-dropped.md), so it is now 3.

## Surprises

- Nearly any 80 bytes are valid Opus. A peer with synthetic frames would have played as noise, so a
  listener accepts only the one configuration that Muster sends, and ignores a speaker for 200 ms
  after anything else.
- The copy of the previous frame is a leak: switch calls, and the first frame on the new one holds
  the last 20 ms said on the old. Each stretch of talk therefore gets a new encoder.
- A test with a vowel that began at the first sample found holes where frames were lost. With a
  second of silence before it they went away: Opus seems to take a sound that has always been there
  for background, which it neither copies nor prolongs.

## Devices

| option | for | against |
| --- | --- | --- |
| `cpal` behind a cargo feature | well kept, portable | the default build has no sound; with the feature, the binary needs libasound to start |
| run `arecord` and `aplay` | no unsafe code | needs another package, and a pipe adds delay |
| load libasound when first used | works in the default build, and on a server without it | seven foreign functions, in one file of unsafe code |

Only the last was built. The driver is for Linux already, so `cpal`'s portability would buy nothing.
Through ALSA's plug-in and a PulseAudio null sink whose monitor was the microphone, 15 s of speech
played in 15.00 s, and `sonora` took 65 dB off the echo. That path is perfectly linear; no real room
or sound card has been tried.

Linking the codec, resampler and echo canceller costs every process something even if it never uses
them: 4,050 more relocations, which is about 90 KB of private memory and 90,000 instructions at start.

## WAV

`symphonia` 0.5 read the files at first (`b8e0453`). A test that damages each byte of a header made
it panic on a rate of zero, which would end the call, and it read nothing from a recording whose
length was never filled in. `wav.rs` replaced it, at the price of ADPCM. `hound` does the writing.
