# Holes that a person hears, and talkers who were held for nothing

Area: transport. Status: decided.

The count of holes, and the mend of a hold after a split, are in the product. The last section's rules are built, and wait: see [thin-waits.md](thin-waits.md).

## Counting holes

A gap is judged by a deadline, but the player waits as long as it sees fit. So the report now plays each pair's arrivals through the shipped `Ears`, with real Opus frames,
and counts silences of over 100 ms. That costs about 10 µs a frame, and a large run has millions. A transmission whose longest loss and spread of delay add up to 100 ms or less
can have no hole, and is not played. The rest are sampled past 30,000 frames. The search and the tests leave it out, unless a scenario bounds it.
A decoder that only pretends would be quicker, but the player stretches speech by what it hears.

| One seed each, simulated | Frames played, % | Holes in 100 transmissions |
| --- | --- | --- |
| `two_people` | 100 | 0 of 6 |
| `radio/shared_radio` | 99.7 | 0.0, of 16,995 |
| `thin_links` | 97.3 | 2.9, of 2,744 |

## Three kinds of silence that the search had found

- **The speaker sent nothing** was a false hold. The links grew slower as a split began, which looks like a queue. After the heal all talkers were heard again, so the frames that the
  split had cost counted as a full radio's. Loss is now reckoned only over the time for which each was heard. It broke `time` on 10 seeds of 12, and now on none.
- **A key late on wide links** still fails on 5 seeds of 12. On the seed that I read, a view is chosen, and within 1.3 s every peer that had learnt of it restarts from an older disk.
  The one member who never restarted is then blamed for not using its key. I see no design that could, so the checker may ask too much. It is unchanged.
- **The listener lacked the key** no longer shows, on its own seed or twelve others. It had never shown on other seeds, so that proves nothing.

## Three more, from new luck

- **A held talker stayed held for 2 s on an empty radio.** The full radio had lost the others' word that they had stopped, and with nothing coming, nothing lowered the share of choked bundles.
  It is now released in 0.9 s.
- **A new talk began with a search for a bridge,** since the last confirmations of the talk before had been lost, and an envoy counts as failed for 2.5 s. That tipped a slow radio into a gap of 1.3 s.
- **Two lost confirmations half a second apart passed for a cut.** With 700 ms as the bound it changed nothing, and with 360 it took a tenth off the searches of `camp_and_rest`, on eight seeds.
  That scenario broke `time` on about one seed in 24 even before, so one search can still fill a slow radio.
  The same rule dealt `too_many_half_on_one_radio` new luck. On seed 3 its gaps now last until 7.5 s, where its mark allows 7, for [two older causes](relays-that-lead-nowhere.md).
