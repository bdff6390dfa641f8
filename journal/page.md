# The page and the terminal

Area: screens. Status: decided.

## The problem

A responder must know at a glance who can hear them, on a tablet or in a bare terminal. The same
binary also runs thousands of times over in the lab, where no screen is wanted. Only the chosen
designs below were built; the others were rejected by argument, not by measurement.

## One scene, worded once

The page could have taken the JSON events and worked out its own state. Then "never say on the air
when nobody can hear" would live in two languages. Instead the peer builds a `Scene` of finished
sentences, ten times a second, and both screens only draw it. Looking, not being told, also means
that a page opened late or reloaded needs no replay. An open page raised a listener's peer in a
60-member call from 2.5% of a core to 3.5 and 3.8%, sound included.

## Sound

WebRTC would need ICE, DTLS and SRTP in the peer, and would put a second jitter buffer and codec in
series with ours. The page instead trades each 10 ms of microphone for 10 ms to play, over a
WebSocket, so the browser's clock drives the peer's jitter buffers and there is no second drift to
follow. A worker holds that socket, so drawing cannot delay it. Page to page takes 62 to 69 ms on
loopback; pipe to pipe takes 48 to 51.

The page sends the microphone all the time and the peer gates it. The button therefore shows what
the peer reports, and the 60 s limit holds even if the page hangs.

## No web framework

Eleven fixed files and two sockets need `httparse`, `tungstenite` and a thread for each connection.
An async server would bring a runtime into every lab process. Nothing is opened until a screen is
wanted. Medians for `call --json --audio synthetic`, release builds run alternately, on a busy host:

| | Runs | To the first line, ms | Anonymous memory, kB | Threads |
| --- | --- | --- | --- | --- |
| Before the screens, and at `656e2a0` | 120 | 5.52, 6.57 | 812, 836 | 6, 6 |
| Before the screens, and now | 100 | 4.51, 4.63 | 812, 836 | 6, 6 |

The millisecond was not the new code: the printing thread had been moved to after the session's
start. The 24 kB remain, and 12 of them are the binary's larger data segment.

## The key

| Option | Why not |
| --- | --- |
| In the URL given to `xdg-open` | Every user can read a process's arguments |
| The same, usable once | Another user can win the race against a starting browser |
| In a cookie | Cookies go to every port of 127.0.0.1 |
| Checking the connecting user in `/proc/net/tcp` | Sandboxes and forwarded ports blur who that is |
| A fixed port, so that the browser remembers the microphone | Whoever takes that port inherits the permission |

So the browser gets a private file that leads to the address, and the key is in the fragment. A page
must reconnect after a sleep, and could then stream its microphone to whoever had taken the port;
hence the second secret, which the peer shows first.

## The safety code

A code for the newest view is useless where there are ten views a second. A code for the call's id
alone would be steady, but says nothing about who is in it. A code for the set of members changes
nearly as often as the view. Keeping the last views numbered a multiple of 10, 100 and 1,000 gives
two people a common code with no new message, for 160 bytes a call. It has 30 digits because
somebody who runs two calls can vary both, and so needs only a collision.

## Holding a key in a terminal

Terminals send no key-up. A toggle is the usual answer, but somebody who holds Space, as on a radio,
would flip it thirty times a second and leave it in either state. Talk instead lasts while the key
repeats, which fails toward silence.

## Taps on a slow machine

A vote's answers stood at the middle of its card. The width of a random id decided how the question wrapped, so Yes moved by 10.5 px, and a test failed in about one run of three.
The cards stand on the page's foot, so the answers now stand at the card's foot. A short and a long name differed by 40 px before, and by none after.

Three files of tests on two crowded cores then failed once: a second tap on Urgent counted as a first, most likely since it came over 4 s late. The page now judges a tap by the event's own
time, and the tests give their timed taps one. "Names are text", which had once failed when starved, passed 24 runs of 24 at up to three to a core, so that cause is not known.

## Wrong guesses

- The dialogs were modal. A screenshot showed the safety code covering the talk button, which is
  needed to read it out. They now cover only the calls, and the QR code gives way to a vote.
- A closed socket was taken as the only sign of a lost peer. A stopped process closes nothing, and
  its page would have said "On the air" for ever. The scene is now repeated each second.
- Notices stood above the calls. They come and go while the microphone opens, so every button jumped,
  and a test's tap was lost. In a loop, 2 first taps of 60 were lost; with the notices below, none.
- The first page said "On the air" beside "No microphone".
- Screens name people to the peer by device id, and the lookup also matched names. A member named
  after another's id would have made expelling that one ambiguous.
- Chromium's `device-count=0` for fake devices leaves the fake microphone in place.
