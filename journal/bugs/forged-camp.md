# A forged label joined two radios into one camp

Area: transport. Status: fixed.

**Found by** the tracing of the search's failures.

**Seen.** Ten people on two radios restart while an expelled member multicasts. Afterwards each radio multicasts to
the other, and the gaps recur: `lab/tests/found/forged_camp.toml`.

**Cause.** A peer without a key took an overheard label for its own, and then signed it. That was the proof for which
the others were waiting, so the forgery never lapsed.

**Fix.** An overheard label is kept beside the peer's own. It is told to others, and lapses after 400 ms as before. It
never goes on a multicast, and the peer multicasts to nobody on the strength of it. A closing's multicast, which opens
under the circle's key, proves its label.

**Test.** `forged_camp`, on nine seeds.

**Cost.** A newcomer that has opened no multicast yet sends its first frames to each member separately.

**Not taken.** Ignoring overheard labels altogether. They are how a newcomer is referred to its own camp, and how the
founder of a closing knows who hears it.
