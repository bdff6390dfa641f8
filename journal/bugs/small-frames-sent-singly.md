# Speech stepped down, and still did not fit

Area: transport. Status: fixed.

**How it showed.** `checks/faults speech_steps_down` failed now and then: behind 36 kbit/s, 30 to 36 frames of 50 arrived each second, for all of 40 s.

**Cause.** Frames were bundled only once a queue had been seen nearly full. Where that was missed, speech stepped down but went one frame to a packet. Even 20 bytes then take about 48 kbit/s
with their headers. That was read from the rates and the code, and not from a capture.

| Option, with 80 or 90 runs at once | Runs that failed |
| --- | --- |
| Before | 3 of 30 |
| Step down when listeners cannot follow, within a minute of a queue | 6 of 30 |
| Step down whenever they cannot | 3 of 30 |
| **Bundle in full while a queue keeps speech off the top rung** | 0 of 40 |
| That, and the first of those | 0 of 40 |

**A wrong guess:** that frames stayed at 80 bytes. The two options that force a step changed nothing.

**Cost.** A speaker who has stepped down has the delay of the longest bundle until it is back on the top rung. Each try of a higher rung still loses frames for a second or more.
