# A large frozen side learnt late of somebody who was kept out

Area: merging. Status: fixed.

**Found by** the tests of `split_and_restart`, whose longest silence grew to 3,080 ms, against a bound of 3,000.

**Cause.** Of 26 members, few meet the one who has restarted. The rest learnt of it from the hub's next bulletin, 0.5 s after the restart. The lab's people act once a second, so they follow a Regroup 2 s after being told, and seating them all takes 0.6 s more.

**Fix.** Whoever meets the returner tells the hub, which tells all at once. Full radios do neither.

**What it gains.** On the file's seed, most are told 0.3 s sooner, and the silence is 2,940 ms. Other seeds show no gain:

| Build | Longest silence on seeds 1 to 6, ms |
| --- | --- |
| `9a6fb81d` | 2,660, 2,660, 2,660, 2,920, 2,900, 3,060 |
| `9500a5a3` | 3,080, 2,900, 2,540, 2,900, 3,260, 3,000 |
| With the fix, and some changes to entry | 2,940, 2,960, 2,940, 2,880, 3,100, 3,260 |

Seeds 7 and 8 then had 3,440 and 2,260.

**Still open.** That is about 0.2 s worse than the first row, and which change cost it was not found. The returner's first knocks can all go to the other side. And a new branch seats two, two, four, four and eight at a time.
