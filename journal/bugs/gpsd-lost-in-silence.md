# gpsd was lost in silence

Area: messages. Status: fixed.

**Found by** a tester (a model).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a power cut at gpsd's host, no fix ever came again, and an alert gave the old place | A dead connection looks like a receiver with no fix, and the peer never wrote to it | TCP's keepalive, every 2 s of silence |
| With nothing at the address, no reply or event said so | Only a change of the setting was announced | So is each change of `trouble` |

**Test.** "gpsd's absence is told", in `outages.test.js`. On 0.4.0 it fails at the second row, so the first was seen to fail only in the tester's run.

**Cost.** One small packet every 2 s while gpsd is silent.
