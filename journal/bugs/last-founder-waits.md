# The only member whom all could reach was the last to found

Area: membership. Status: fixed.

**Found by** `only_an_early_leaver_stays_put` in `found`, on one seed of 24, after changes of timing.

**How it showed.** Five of six changed address, and three restarted. All found the sixth, but not all found each other. The closing came after 10.3 s.

**Cause.** Founders take turns in the order of the list, and the sixth waited for five of them: 6.7 s.

**Fix.** In a small call with no full queue, nobody waits for more than three turns. Rival founders already defer to each other.

**Still open.** The sixth could tell the others where each of them is. That was not tried.
