# Two peers on bare pipes loop through radios that amplify

Area: equipment. Status: open.

**Found by** a tester of the clients (a model). **Open.**

**How it shows.** Two peers with `--mic -` and `--speaker -` are wired to radios on one frequency. If the way from one to the other gains over 3 dB, a sound goes round without end.

**Cause.** Each plays the other, 3 dB lower.

**Why it is not mended.** A peer cannot tell a radio from a program, and programs talk with each other through those pipes, so neither can be left out.
Any fixed loss has a gain that beats it. A loss that grows while both send would also silence two programs that both send all the time.
`muster gateway` knows that it has a radio, and does not loop.

**An attempt, which failed.** A piped peer turned another's talk down for 2 s, once that had lasted for 5 s: a loop should die in the dip, and a program be heard again after it.
With dips of 10, 20 and 30 dB, and with full silence, the marked test still went round to its end, in two runs each. That is not traced. Probably the test's radios hold over 2 s of sound, and a dip must outlast the way round.
A longer one would take whole sentences from programs that are used as the manual says, so it was given up.

**Not built.** Short gaps at random times, whose return would prove a loop. And leaving other pipes out unless an option is given, which would silence today's programs.

**Weighed again, and not built.** To turn down only talk that repeats itself: a program's steady tone or looped message does too, and would get a gap of seconds, against promise 5.
To ask besides that it grows louder: that would pass the marked test, but a radio's limiter can make the first round as loud as the last.

**Test.** `two_peers_on_bare_pipes_do_not_loop_through_radios_that_amplify`, marked.

**Judged by a second developer (a model): no fix exists in the peer.** Take two programs that each say again what they hear, louder, as an echo test does. Their pipes carry the same bytes at the same times as the two radios', and promise 5 owes them every frame.
So any rule that stops the radios cuts those programs off, and a gap that probes for a loop finds one in both. Only the operator knows which it is, and `muster gateway --mic - --speaker -` is how they say so. The test stays marked.
