# A portable host beside Linux's own

Area: networks. Status: decided.

## The problem

Responders have laptops and tablets, and Muster called Linux directly for its sockets, sleep, files, clock, sound and commands. One portable host would be the least code. So each of Linux's own parts had to show that it pays.

## What stays

`checks/devices/battery.py MUSTER talking --peers N`, on development builds of one commit, in turn. Cells are the median peer in each of three runs of 4 s.

| All talk | Linux's own: % of a core | Wakes a second | Portable: % of a core | Wakes a second |
| --- | --- | --- | --- | --- |
| 4 | 2.25, 1.89, 1.79 | 58, 58, 58 | 3.04, 3.27, 2.91 | 137, 202, 142 |
| 24 | 2.47, 2.35, 2.65 | 107, 106, 106 | 4.30, 3.29, 4.13 | 417, 413, 409 |

Sound was compared by itself, with `--features muster-voice/portable` and `battery.py MUSTER listening --pulse --seconds 5`: three who listen to speech through PulseAudio.

| Sound | % of a core | Wakes a second |
| --- | --- | --- |
| Our own ALSA calls | 4.00, 4.80, 4.05 | 655, 656, 667 |
| `cpal` | 6.39, 7.99, 7.16 | 1,095, 1,044, 1,042 |

`cpal` adds a thread between the mixer and the device, and there the peer converts the rate itself. With ALSA the sound server does that, and its time is not counted.

| Part | On Linux | Why |
| --- | --- | --- |
| Sockets and sleep | Its own | [Two lanes](wakes.md) let audio wait while a vote wakes the peer. One plain socket wakes for every datagram, and costs about 60% more |
| Sound | ALSA, loaded when it is needed | It takes about 40% less CPU and fewer wakes. Also `cpal` links to ALSA, so `cargo run` would fail on a machine without its headers, and the program would not start on a server without its library |
| Commands | A Unix socket | The folder's mode guards it. Wine has no such sockets, and named pipes had no timeouts in a trial, so the portable door is loopback TCP with a key in a private file |
| Files, locks, multicast groups | Shared | Only making a file private and naming it differ |

A first benchmark showed no difference at all, at 66 wakes each. Its peers stood by on a channel, where nobody was sending. It now checks that frames arrive.

## What went wrong

- **`cpal` reports errors that pass.** Through PulseAudio a stream that was just starting gave an I/O error in 4 of 12 runs on a busy machine. It was taken for a lost device, and 2 s of sound went with it.
  An error now counts only if nothing good follows in 0.5 s, and 24 of 24 runs passed.
- **QEMU's user mode refuses socket options of Linux's own host.** So the arm64 file has the portable sockets, which are what could be tried.
- **Wine does not rename over a file that is open.** The store closes its own first. A test had kept an earlier store alive.
- **Debian 12's Wine is too old** for any Rust program, so `.ci/windows` installs Debian 13 in a folder.
- **No standard library was to be had** for Windows or musl, so it is compiled from source, by a pinned compiler. For macOS there is no kit, and so no file that can run.

An Android app waits until one can be tested.

## A loudspeaker that is slow to open

On a busy machine `.ci/windows` failed: the tone for being on the air never sounded. The loudspeaker had been reported as hung while it opened. It runs only for 3 s after a sound is queued,
so one that opens later than that goes straight to rest. It now runs after any slow opening. A unit test shows both, and the calls under Wine then passed.

At `d8de3546`, 428 of the crates' 429 tests passed under Wine. The other was simulated, and failed on Linux too. Shortly before, `.ci/others` passed: both static files held their calls, and macOS linked.
