# Checks of paths filled a Wi-Fi without multicast

Area: transport. Status: fixed.

**Found by** measuring the manual's figures again, and by `teams_no_multicast`. It came with the fixes of
[long audio](audio-too-long-for-its-path.md) and [bridges](slow-to-find-a-bridge.md), and was never released.

**How it showed.** One call of 60 or 81, two talking by turns, and no fault. The audio takes three quarters of the air. Every seed broke `time`,
with gaps of up to 5 s. So did most seeds of fourteen calls of five.

**Causes.** Each was found by switching it off.

- At 81 a bundle is long, so each talker hailed all its listeners, and again when the full radio lost the hails: up to 3,900 hails, against 300.
- One lost long hail, and then one overtaken by its short twin, made every untested path pass for narrow for 3 s. Each bundle then went in two slices.
- At 60 a short queue made listeners try every member as a relay. Their guard against that knew only the queues that multicast or marks show.
- In a small call each talk began with a probe. Behind a budding queue its reply was late, and retries and a search followed.

**Fix.** A device tests eight new paths and then one a second, unless one has just proved narrow. For listeners who miss audio it tests eight and then four a second.
Any wide path ends the guess that all are narrow. The guard knows every queue that the device has seen. A talk of any size waits 100 ms longer
for its replies, unless a small call has just met a cut, and stops waiting when a queue shows.

**Tests.** `large_no_multicast` and `teams_no_multicast` in `found`, and two in `widths.rs`. Over 30 s, a call of 60 keeps every promise on
ten seeds of ten, and one of 81 on nine, with one gap of 580 ms. The last release does on nine and ten.

**Cost.** In a large mesh, one narrow path among wide ones is found only after its listener has complained, and waits its turn among other complaints.
For a minute after any queue, a bridge is found as slowly as in the last release. A call of 81 still sends about 800 hails in 30 s.

**Beside it.** With the wider guard `move_together` broke `time` on 3 seeds of 24: a round trip with one leg through a relay passed for a queue.
Such a trip is now left out. Leaving out those that overlap a search's tries too, and not counting lost tries as loss, made a lone bridge
quicker to find, but `token_bucket_deep`, `unlucky_beats` and `bar_while_frames_wait` then each failed on one seed.

**Wrong guesses.** Seeking a relay to the absent was suspected, and needed no change. Testing on a complaint whenever any long media had left, to anybody, trebled the hails.
