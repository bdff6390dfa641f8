# Two peers on bare pipes loop through radios that amplify

**Found by** a tester of the clients (a model). **Open.**

**How it shows.** Two peers with `--mic -` and `--speaker -` are wired to radios on one frequency. If the way from one to the other gains over 3 dB, a sound goes round without end.

**Cause.** Each plays the other, 3 dB lower.

**Why it is not mended.** A peer cannot tell a radio from a program, and programs talk with each other through those pipes, so neither can be left out.
Any fixed loss has a gain that beats it. A loss that grows while both send would also silence two programs that both send all the time. None of these was built.
`muster gateway` knows that it has a radio, and does not loop.

**Test.** `two_peers_on_bare_pipes_do_not_loop_through_radios_that_amplify`, marked.
