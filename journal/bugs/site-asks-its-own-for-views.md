# A site asked its own members for the views that it had missed

Area: membership. Status: fixed.

**Found by** `scenarios/field/dishes`, which broke promise 5 on about one seed of eight, such as 7006.

**How it showed.** After a block of one second, ten pairs had gaps of up to 1.2 s. The site was still four views behind 2 s later.

**Cause.** Whoever passed on a frame or a shard of a newer view was taken to have that view, and neighbours are asked first. But an envoy needs no view, and has missed what its site has.
Each fetch from one drew no answer, and the next waited longer. The site's elders were asked too, but before they had the view themselves. Meanwhile each envoy that took a relay drew a bundle of eight frames at once, up to fifty a second.

**Fix.** What a neighbour passes on from beyond a backhaul is no sign of its view: an elder is asked, or the leader. An elder keeps a fetch for 300 ms, and answers it when it has the key. Such bundles hurry once in 160 ms.

**Test.** `site_misses_views` in `found` failed on 5 seeds of 8 at 0.5.0, and now on none of 12. One of those still has a gap of 500 ms.

**Cost.** A junior may get a view twice.

**What failed.** Ignoring only envoys' frames left 3 seeds of 8. An elder that answered as soon as it had the view gave no key with it. It was not bisected.
