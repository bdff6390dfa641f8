# Behind a token bucket a lone talker lost 15% for ever

Area: transport. Status: fixed.

**Found by** a trial of the program as a deployment would use it, behind `tc tbf`.

**How it showed.** With twelve members, no multicast and 384 kbit/s, listeners got 79 to 89% of her frames. The same cap with no
burst gave 100%, and so did the lab, whose cap had none. With `burst_bytes` the lab plays 75 to 81%, with gaps of up to 1 s.

**Cause.** A rested bucket passes the start of a burst at once. So the marks of a long burst showed 600 kbit/s, and those of a
short one no cap at all. Each time that a queue had shown the true rate and she kept to it, the cap was dropped as lifted.
The queue came back, and frames were thrown away until it had drained.

**Fix.** Trains that met a queue are fitted apart from those that met none. If under one cap the second are spaced less, there
is a bucket. For 15 minutes, trains on a rested uplink then count only if they are four times as long as it.

**Tests.** `token_bucket` and `token_bucket_deep` in `found`, and `lone_talker_on_thin_uplink` in `checks/faults`.

**Cost.** The bucket is learnt from a queue, so the first talk still loses some frames: gaps of up to 300 ms on quiet links.
If such a cap is lifted, that can go unseen until it is forgotten, which takes about twelve minutes at 384 kbit/s. So can the
lifting of a plain cap that had just been lowered. Bundles are longer meanwhile.

**Not taken.** Allowing every uplink a fixed burst. It would hide the lifting of every low cap, and not cover a deep bucket.

**Failed try.** Comparing the trains of 5 s, by 4.5 standard errors. That was enough until bundles became full after any queue. Fewer
trains then met one, and the real story lost 4 to 12% in most runs, though the lab's did not. It is now 20 s, and 3.

**A thin margin.** `lone_talker_on_thin_uplink` failed once in CI, with 96%, on a loaded machine. Its losses were all in the first 9 s of talk, of which the story forgives 4, and none came after.
By reading, the bucket was proved late: that takes three standard errors, which jitter widens. Six runs each, in turn, gave 99 to 100% on 0.6.0, and 97 to 100% and 97 to 101% on two builds of 0.7.0.
The code that finds caps is the same in all three, but so few runs do not rule out a small shift. Nothing was changed.

**Mended since.** The margin was a fault: [the cap was found and lifted by turns](../checks-that-fail-by-chance.md#the-token-bucket).
