# Every timed run of the changing calls

Area: speed. Status: measured.

[The figures](earlier-figures.md#time-to-be-on-the-air) are medians and ranges of these lines,
which `bench/on_air.py` printed and whose help explains them. The names of missed bounds are left
off. No run was repeated or left out.

The baseline is `c6a225d`. It never formed `thin_links`, so that line's 0% measures nothing.

An earlier build, `4f6563e`, had left gaps of 2,280 ms in `busy_call` and 1,400 ms in `split_33_27`
([wakes](wakes.md#did-people-wait-longer)). Neither came back here, but the first was never
explained, and these are other seeds.

Only `0d83c5b` was alternated with the baseline. The machine's CPUs waited for their host 1 to 5 s in
each run of `0d83c5b` and `a2859f9`, 21 to 60 s in those of `18a6688`, and 4 to 28 s in the baseline's.

Both violations in `thin_links` (seeds 7203 and 7303) were of `progress`, while the call formed: the
founder did not hear a joiner for 15,304 and 13,026 ms. Three clean runs of `0d83c5b` had hidden this,
or it came in afterwards; nine runs cannot tell which.

Each block starts with its commit and seed.

```text
baseline 7101
busy_call 1 air 212/1379/2451 by 53/120/164 rm 6170 drop 6891 rekey 5867/6259 gap 40/700 98.98% ev 0 v 1
leader_lost 0 air 210/701/816 by 53/119/160 rm 590 drop 2415 rekey 360/595 gap 20/160 99.01% ev 0 v 0
thin_links 1 air -/-/- by -/-/- rm - drop - rekey -/- gap -/- 0.00% ev 0 v 10
small_calls 3 air 183/1131/2312 by 61/113/145 rm 671 drop 4720 rekey 69/936 gap 220/280 98.98% ev 0 v 0
two_people 0 air 167/167/167 by 30/88/116 rm 169 drop - rekey 57/57 gap 20/20 99.06% ev 0 v 0
restarts 0 air 259/361/361 by 159/229/258 rm 150 drop - rekey 62/62 gap 40/40 99.06% ev 0 v 0
rekey_storm 0 air 195/226/226 by 31/96/143 rm 209 drop - rekey 79/79 gap 40/60 99.00% ev 0 v 0
leader_dies 0 air 609/704/704 by 30/100/556 rm - drop 2207 rekey 565/565 gap 40/60 99.00% ev 0 v 0
split_33_27 0 air 315/543/543 by 129/219/266 rm 1110 drop 2186 rekey 163/163 gap 40/60 99.00% ev 0 v 0
0d83c5b 7101
busy_call 0 air 204/295/460 by 50/116/163 rm 332 drop 2362 rekey 206/320 gap 20/40 99.37% ev 0 v 0
leader_lost 0 air 212/549/568 by 56/124/165 rm 438 drop 2297 rekey 216/378 gap 20/40 99.37% ev 0 v 0
thin_links 0 air 952/1416/1416 by 94/430/687 rm 1079 drop 3243 rekey 691/691 gap 80/140 99.57% ev 0 v 0
small_calls 0 air 186/798/1796 by 68/117/148 rm 587 drop 3947 rekey 69/483 gap 20/40 99.22% ev 0 v 0
two_people 0 air 160/167/167 by 31/88/116 rm 173 drop - rekey 58/58 gap 20/20 99.34% ev 0 v 0
restarts 0 air 290/335/335 by 190/260/290 rm 147 drop - rekey 196/196 gap 40/80 99.26% ev 0 v 0
rekey_storm 0 air 180/187/187 by 31/93/137 rm 205 drop - rekey 76/76 gap 40/80 99.71% ev 0 v 0
leader_dies 0 air 542/617/617 by 30/98/499 rm - drop 2198 rekey 490/490 gap 40/60 99.71% ev 0 v 0
split_33_27 0 air 293/489/489 by 119/205/251 rm 257 drop 2088 rekey 89/89 gap 40/180 99.68% ev 0 v 0
baseline 7102
busy_call 1 air 215/1691/2104 by 55/123/166 rm 8958 drop 10880 rekey 7896/8160 gap 40/1540 98.92% ev 0 v 2
leader_lost 0 air 219/677/769 by 56/124/167 rm 650 drop 2253 rekey 356/543 gap 20/40 98.99% ev 0 v 0
thin_links 1 air -/-/- by -/-/- rm - drop - rekey -/- gap -/- 0.00% ev 0 v 10
small_calls 1 air 188/1417/3195 by 60/115/147 rm 7353 drop 6134 rekey 782/3880 gap 40/360 99.01% ev 0 v 2
two_people 0 air 173/186/186 by 33/93/127 rm 170 drop - rekey 59/59 gap 20/20 99.22% ev 0 v 0
restarts 0 air 263/362/362 by 162/234/263 rm 149 drop - rekey 65/65 gap 40/40 98.99% ev 0 v 0
rekey_storm 0 air 192/214/214 by 32/94/138 rm 208 drop - rekey 78/78 gap 40/60 99.00% ev 0 v 0
leader_dies 0 air 625/692/692 by 33/96/563 rm - drop 2191 rekey 561/561 gap 40/60 98.99% ev 0 v 0
split_33_27 0 air 312/522/522 by 124/215/260 rm 1116 drop 2185 rekey 96/96 gap 40/60 99.00% ev 0 v 0
0d83c5b 7102
busy_call 0 air 203/331/587 by 52/119/163 rm 313 drop 2363 rekey 204/287 gap 20/60 99.37% ev 0 v 0
leader_lost 0 air 207/542/608 by 51/119/162 rm 513 drop 2362 rekey 308/385 gap 20/40 99.37% ev 0 v 0
thin_links 3 air 757/1553/1553 by 87/352/547 rm 1271 drop 3099 rekey 691/691 gap 80/120 99.56% ev 0 v 0
small_calls 0 air 191/733/892 by 69/123/155 rm 846 drop 2849 rekey 231/472 gap 20/40 99.22% ev 0 v 0
two_people 0 air 171/186/186 by 33/95/130 rm 173 drop - rekey 55/55 gap 20/20 99.39% ev 0 v 0
restarts 0 air 291/328/328 by 195/262/291 rm 156 drop - rekey 67/67 gap 20/20 99.22% ev 0 v 0
rekey_storm 0 air 181/184/184 by 31/93/134 rm 200 drop - rekey 71/71 gap 40/40 99.71% ev 0 v 0
leader_dies 0 air 547/606/606 by 32/94/497 rm - drop 2187 rekey 493/493 gap 40/140 99.71% ev 0 v 0
split_33_27 0 air 279/473/473 by 105/189/237 rm 304 drop 2116 rekey 92/92 gap 60/100 99.68% ev 0 v 0
baseline 7103
busy_call 3 air 209/607/2570 by 53/119/160 rm 7671 drop 9010 rekey 5835/6080 gap 160/380 98.79% ev 0 v 0
leader_lost 0 air 213/658/757 by 53/119/161 rm 623 drop 2329 rekey 345/506 gap 20/40 98.99% ev 0 v 0
thin_links 1 air -/-/- by -/-/- rm - drop - rekey -/- gap -/- 0.00% ev 0 v 10
small_calls 1 air 180/1970/4093 by 61/111/143 rm 647 drop 3847 rekey 151/911 gap 40/2040 98.96% ev 0 v 2
two_people 0 air 167/168/168 by 33/90/123 rm 171 drop - rekey 57/57 gap 20/20 99.06% ev 0 v 0
restarts 0 air 249/362/362 by 152/221/249 rm 150 drop - rekey 62/62 gap 40/40 99.00% ev 0 v 0
rekey_storm 0 air 199/203/203 by 33/96/143 rm 208 drop - rekey 78/78 gap 40/40 98.99% ev 0 v 0
leader_dies 0 air 626/710/710 by 35/98/555 rm - drop 2201 rekey 587/587 gap 40/80 98.99% ev 0 v 0
split_33_27 0 air 316/520/520 by 126/217/262 rm 1061 drop 2189 rekey 156/156 gap 40/40 99.00% ev 0 v 0
0d83c5b 7103
busy_call 0 air 203/276/316 by 49/116/160 rm 322 drop 2255 rekey 200/205 gap 20/80 99.36% ev 0 v 0
leader_lost 0 air 206/556/683 by 52/120/162 rm 512 drop 2326 rekey 352/409 gap 20/20 99.40% ev 0 v 0
thin_links 0 air 890/1426/1426 by 109/411/693 rm 1096 drop 3216 rekey 980/980 gap 40/220 99.55% ev 0 v 0
small_calls 0 air 183/765/1131 by 88/114/148 rm 703 drop 2758 rekey 67/223 gap 20/60 99.21% ev 0 v 0
two_people 0 air 166/166/166 by 32/93/123 rm 171 drop - rekey 60/60 gap 20/20 99.17% ev 0 v 0
restarts 0 air 305/348/348 by 182/275/305 rm 149 drop - rekey 63/63 gap 20/40 99.20% ev 0 v 0
rekey_storm 0 air 180/196/196 by 31/94/136 rm 202 drop - rekey 74/74 gap 40/60 99.71% ev 0 v 0
leader_dies 0 air 537/607/607 by 34/95/490 rm - drop 2185 rekey 489/489 gap 40/160 99.70% ev 0 v 0
split_33_27 0 air 295/471/471 by 119/208/251 rm 254 drop 2106 rekey 90/90 gap 40/100 99.68% ev 0 v 0
a2859f9 7201
busy_call 0 air 210/293/338 by 53/119/165 rm 219 drop 2325 rekey 112/332 gap 20/80 99.36% ev 0 v 0
leader_lost 0 air 209/870/975 by 53/122/164 rm 669 drop 2251 rekey 381/605 gap 20/40 99.37% ev 0 v 0
thin_links 3 air 786/2068/2068 by 45/264/518 rm 965 drop 3565 rekey 1348/1348 gap 80/180 99.57% ev 0 v 0
small_calls 0 air 184/887/1085 by 84/117/149 rm 597 drop 2339 rekey 66/445 gap 20/20 99.22% ev 0 v 0
two_people 0 air 161/173/173 by 28/88/119 rm 173 drop - rekey 57/57 gap 20/20 99.39% ev 0 v 0
restarts 0 air 296/337/337 by 198/267/296 rm 152 drop - rekey 71/71 gap 20/40 99.20% ev 0 v 0
rekey_storm 0 air 176/216/216 by 28/90/132 rm 200 drop - rekey 72/72 gap 40/60 99.71% ev 0 v 0
leader_dies 0 air 519/627/627 by 28/91/472 rm - drop 2211 rekey 510/510 gap 40/160 99.71% ev 0 v 0
split_33_27 0 air 290/474/474 by 118/203/246 rm 357 drop 1833 rekey 89/89 gap 40/160 99.68% ev 0 v 0
a2859f9 7202
busy_call 0 air 201/277/285 by 54/120/162 rm 324 drop 2296 rekey 128/329 gap 20/80 99.36% ev 0 v 0
leader_lost 0 air 207/469/585 by 56/123/163 rm 513 drop 2243 rekey 165/355 gap 20/40 99.37% ev 0 v 0
thin_links 0 air 852/1272/1272 by 112/314/541 rm 1010 drop 2964 rekey 729/729 gap 100/220 99.46% ev 0 v 0
small_calls 0 air 180/978/1291 by 94/114/145 rm 429 drop 2281 rekey 66/845 gap 20/40 99.21% ev 0 v 0
two_people 0 air 153/173/173 by 28/86/118 rm 163 drop - rekey 55/55 gap 20/20 99.17% ev 0 v 0
restarts 0 air 288/332/332 by 190/259/288 rm 150 drop - rekey 66/66 gap 20/20 99.26% ev 0 v 0
rekey_storm 0 air 180/192/192 by 30/91/139 rm 201 drop - rekey 71/71 gap 40/60 99.72% ev 0 v 0
leader_dies 0 air 524/623/623 by 30/95/475 rm - drop 2194 rekey 506/506 gap 40/60 99.71% ev 0 v 0
split_33_27 0 air 266/489/489 by 93/176/222 rm 411 drop 2078 rekey 101/101 gap 40/160 99.68% ev 0 v 0
a2859f9 7203
busy_call 0 air 201/325/399 by 52/119/161 rm 224 drop 2287 rekey 108/165 gap 20/60 99.41% ev 0 v 0
leader_lost 0 air 207/562/618 by 53/120/161 rm 481 drop 2271 rekey 350/414 gap 20/40 99.37% ev 0 v 0
thin_links 1 air 911/1456/1456 by 137/461/639 rm 1104 drop 3169 rekey 600/600 gap 140/300 99.48% ev 0 v 10
small_calls 0 air 183/815/912 by 68/115/146 rm 579 drop 3058 rekey 65/278 gap 20/40 99.22% ev 0 v 0
two_people 0 air 165/171/171 by 27/91/125 rm 173 drop - rekey 57/57 gap 20/20 99.50% ev 0 v 0
restarts 0 air 311/339/339 by 213/282/311 rm 148 drop - rekey 68/68 gap 20/40 99.28% ev 0 v 0
rekey_storm 0 air 177/207/207 by 29/91/131 rm 202 drop - rekey 74/74 gap 40/60 99.71% ev 0 v 0
leader_dies 0 air 550/592/592 by 31/91/496 rm - drop 2201 rekey 477/477 gap 40/40 99.70% ev 0 v 0
split_33_27 0 air 270/475/475 by 91/175/223 rm 366 drop 2162 rekey 91/91 gap 40/80 99.69% ev 0 v 0
18a6688 7301
busy_call 0 air 203/278/295 by 50/118/162 rm 238 drop 2247 rekey 137/206 gap 20/40 99.38% ev 0 v 0
leader_lost 0 air 206/554/586 by 52/119/161 rm 570 drop 2246 rekey 355/408 gap 20/40 99.38% ev 0 v 0
thin_links 0 air 811/1300/1300 by 104/385/602 rm 1032 drop 3005 rekey 403/403 gap 60/280 99.49% ev 0 v 0
small_calls 3 air 185/764/831 by 79/119/151 rm 640 drop 2227 rekey 66/211 gap 20/40 99.22% ev 2 v 0
two_people 0 air 146/166/166 by 30/90/117 rm 183 drop - rekey 61/61 gap 20/20 99.50% ev 0 v 0
restarts 0 air 286/322/322 by 186/257/286 rm 150 drop - rekey 64/64 gap 20/60 99.24% ev 0 v 0
rekey_storm 0 air 189/212/212 by 32/94/141 rm 199 drop - rekey 71/71 gap 40/60 99.71% ev 0 v 0
leader_dies 0 air 540/618/618 by 32/102/491 rm - drop 2194 rekey 501/501 gap 40/80 99.70% ev 0 v 0
split_33_27 0 air 372/610/610 by 116/243/320 rm 436 drop 2111 rekey 134/134 gap 40/80 99.69% ev 0 v 0
18a6688 7302
busy_call 0 air 206/287/294 by 52/120/166 rm 380 drop 2282 rekey 210/282 gap 20/20 99.37% ev 0 v 0
leader_lost 0 air 214/550/716 by 55/127/171 rm 480 drop 2375 rekey 350/394 gap 20/60 99.36% ev 0 v 0
thin_links 0 air 822/1443/1443 by 84/357/617 rm 1077 drop 2943 rekey 407/407 gap 40/180 99.60% ev 0 v 0
small_calls 0 air 186/853/1008 by 92/119/152 rm 519 drop 2330 rekey 73/294 gap 20/20 99.21% ev 0 v 0
two_people 0 air 162/176/176 by 36/93/129 rm 176 drop - rekey 59/59 gap 20/20 99.00% ev 0 v 0
restarts 0 air 317/359/359 by 218/288/317 rm 164 drop - rekey 67/67 gap 20/40 99.25% ev 0 v 0
rekey_storm 0 air 181/188/188 by 31/93/136 rm 203 drop - rekey 70/70 gap 40/40 99.71% ev 0 v 0
leader_dies 0 air 572/629/629 by 32/97/523 rm - drop 2207 rekey 508/508 gap 40/160 99.71% ev 0 v 0
split_33_27 0 air 295/413/413 by 112/203/249 rm 355 drop 1967 rekey 94/94 gap 40/80 99.69% ev 0 v 0
18a6688 7303
busy_call 0 air 210/304/423 by 55/124/168 rm 225 drop 2323 rekey 107/326 gap 20/60 99.39% ev 0 v 0
leader_lost 0 air 216/561/633 by 59/126/170 rm 474 drop 2227 rekey 349/413 gap 20/20 99.40% ev 0 v 0
thin_links 1 air 853/1677/1677 by 77/399/668 rm 1301 drop 3318 rekey 675/675 gap 60/200 99.57% ev 0 v 1
small_calls 0 air 186/790/1684 by 69/116/149 rm 607 drop 2688 rekey 67/169 gap 20/20 99.22% ev 0 v 0
two_people 0 air 170/189/189 by 34/93/126 rm 179 drop - rekey 60/60 gap 20/20 99.50% ev 0 v 0
restarts 0 air 303/337/337 by 203/272/303 rm 150 drop - rekey 66/66 gap 20/20 99.21% ev 0 v 0
rekey_storm 0 air 184/191/191 by 32/94/136 rm 206 drop - rekey 75/75 gap 40/60 99.72% ev 0 v 0
leader_dies 0 air 537/623/623 by 32/97/489 rm - drop 2195 rekey 505/505 gap 40/160 99.71% ev 0 v 0
split_33_27 0 air 303/475/475 by 120/212/259 rm 375 drop 2051 rekey 96/96 gap 40/160 99.69% ev 0 v 0
```

## Cutting the tails

The slowest waits of each scenario were read in the simulator's timeline. Nearly all had met a fault,
and then sat out a timer that had nothing more to tell.

| Wait | What it waited for | Change (`9609521`) |
| --- | --- | --- |
| A leader dies with a proposal out | The heir's first phase only collected the votes, and the next view needed another | Votes go to the heir when the leader is late, before it is suspected |
| A leader of an idle call dies | A heartbeat, though a join was waiting | The senior members watch closely while any change waits |
| A small call regains its quorum, with one member long dead | 520 ms of silence counted afresh, before the drop that the join needs | Two rounds of probes, 240 ms. Witnesses need one, as their quorum may be younger |
| One of three dies just as somebody joins | The same 520 ms, which leave time to find a relay | 420 ms. A majority must agree, so no relay is needed |
| A restarted member's vote is needed | 430 ms until round 0 was called slow | 180 ms, if the others have not even acknowledged it |
| A ballot outlasts an outage | Its repeat, up to 1.1 s after the heal | It is repeated at the heal |

Simulated, `db3d86c` against `5be21b5`, on seeds 9301 to 9306:

| | on the air p99 | mean of each run's slowest five | remove p99 | false evictions |
| --- | --- | --- | --- | --- |
| `leader_lost` | 429-494 to 375-428 | 481 to 417 | 300-448 to 234-408 | 0 to 0 |
| `small_calls` | 594-946 to 487-778 | 817 to 623 | 359-716 to 267-485 | 1 to 2 |

The two evictions are drops that were proposed before their call froze, and had to be finished 6 and
11 s later. With 8% loss in bursts and 40 ms of jitter, `small_calls` had one in four runs, against
three before. A call of 40 at 50 ms and 5% loss, whose leader is not spared, showed no change. The fault
search failed one of 3,616 seeds both before and after, and then three of 7,836 others, all with a
regroup. Two of those three had passed before.

### What was left

- **`busy_call`** has a simulated p99 of 240 ms and a median of 180: a join waits for one view in
  flight. The rest of its real tail is the machine's.
- **`split_33_27`'s** p99 is one sample, the joiner whom the minority refused. Its sponsors need seats
  first (two views), then comes its own, and it fetches from them. Having an unseated member keep and
  pass on its request would save 150 ms at most, and could seat somebody who was told no. Not built.
- **`remove_ms` in `busy_call`** had a few samples of 300 to 1,000 ms in most runs. The one that was
  traced to its end came from a member that changed keys at once, was later cut off, and on its return
  sent one frame to a companion under a key from before the leave. The checker charged it for the time
  until the cut. `46e7b4f` stops that. The frame is real, and those who left could read it.

### With real processes

`bench/on_air.py --seed N thin_links,cap_in_mid_call,leader_lost,small_calls,busy_call`, the two
commits alternately, on a machine that others shared. The load is that before each run.

`small_calls` and the two thin scenarios gain in every pair. `leader_lost` does not, and `busy_call` is
slower in two pairs of three, while the load rose. Two more runs of `leader_lost` on each of
`db3d86c` and `5be21b5`, all four at once under a load of 47, gave 852 to 916 ms alike. So the simulated
gain in `leader_lost` is not confirmed here.

```text
fb5c5c1 9401 load 9.48
thin_links 0 air 804/1460/1460 by 45/277/559 rm 1144 drop 2982 rekey 790/790 gap 60/200 99.56% ev 0
cap_in_mid_call 1 air 981/5115/5115 by 97/401/849 rm 5854 drop 5307 rekey 856/856 gap 460/740 96.98% ev 0
leader_lost 0 air 199/531/601 by 50/116/153 rm 495 drop 2226 rekey 352/370 gap 20/40 99.35% ev 0
small_calls 0 air 177/733/853 by 73/111/143 rm 641 drop 2217 rekey 64/81 gap 40/180 99.21% ev 0
busy_call 0 air 190/280/324 by 43/107/147 rm 235 drop 2276 rekey 112/244 gap 20/60 99.34% ev 0
5be21b5 9401 load 14.85
thin_links 0 air 584/1024/1024 by 42/260/444 rm 826 drop 2953 rekey 280/280 gap 60/140 99.56% ev 0
cap_in_mid_call 0 air 520/1000/1000 by 40/228/406 rm 976 drop 2753 rekey 269/269 gap 340/380 98.19% ev 0
leader_lost 0 air 205/614/767 by 54/122/161 rm 458 drop 2270 rekey 214/515 gap 20/40 99.37% ev 0
small_calls 0 air 178/553/592 by 80/112/144 rm 589 drop 2237 rekey 66/190 gap 20/20 99.21% ev 0
busy_call 0 air 198/270/282 by 47/112/156 rm 218 drop 2280 rekey 107/136 gap 20/120 99.34% ev 0
fb5c5c1 9402 load 16.58
thin_links 1 air 989/1687/1687 by 160/529/733 rm 1395 drop 3786 rekey 1315/1315 gap 80/220 99.53% ev 0
cap_in_mid_call 3 air 1076/4569/4569 by 180/547/890 rm 3154 drop 5453 rekey 1372/1372 gap 360/400 97.98% ev 0
leader_lost 0 air 207/544/559 by 58/124/162 rm 504 drop 2262 rekey 341/380 gap 20/40 99.38% ev 0
small_calls 0 air 184/753/960 by 84/118/150 rm 632 drop 2214 rekey 69/241 gap 20/40 99.22% ev 0
busy_call 0 air 204/342/467 by 54/120/163 rm 289 drop 2279 rekey 110/308 gap 20/60 99.36% ev 0
5be21b5 9402 load 13.27
thin_links 3 air 774/1598/1598 by 94/373/634 rm 912 drop 3443 rekey 904/904 gap 80/160 99.50% ev 0
cap_in_mid_call 0 air 706/1103/1103 by 79/296/569 rm 997 drop 2960 rekey 290/290 gap 300/380 98.16% ev 0
leader_lost 0 air 231/567/740 by 63/138/187 rm 647 drop 2295 rekey 221/511 gap 20/40 99.38% ev 0
small_calls 0 air 190/549/733 by 95/123/158 rm 563 drop 2395 rekey 69/351 gap 20/40 99.21% ev 0
busy_call 0 air 229/390/599 by 59/136/187 rm 278 drop 2318 rekey 125/144 gap 20/40 99.37% ev 0
fb5c5c1 9403 load 40.36
thin_links 3 air 876/1681/1681 by 113/436/678 rm 1133 drop 3270 rekey 766/766 gap 60/300 99.52% ev 0
cap_in_mid_call 3 air 707/2992/2992 by 40/271/466 rm 2462 drop 3133 rekey 1357/1357 gap 340/360 97.80% ev 0
leader_lost 0 air 236/550/643 by 64/139/190 rm 506 drop 2260 rekey 363/397 gap 20/40 99.39% ev 0
small_calls 0 air 189/745/908 by 82/118/151 rm 434 drop 4082 rekey 67/150 gap 20/40 99.22% ev 0
busy_call 0 air 228/344/391 by 59/133/186 rm 277 drop 2334 rekey 128/156 gap 20/60 99.38% ev 0
5be21b5 9403 load 44.93
thin_links 0 air 688/1026/1026 by 66/342/566 rm 933 drop 2694 rekey 291/291 gap 60/160 99.58% ev 0
cap_in_mid_call 0 air 524/850/850 by 43/245/405 rm 857 drop 2817 rekey 286/286 gap 300/360 98.53% ev 0
leader_lost 0 air 230/443/494 by 61/135/185 rm 408 drop 2417 rekey 221/243 gap 20/20 99.38% ev 0
small_calls 0 air 196/627/753 by 86/124/158 rm 460 drop 2735 rekey 72/244 gap 20/40 99.23% ev 0
busy_call 0 air 228/417/454 by 59/136/185 rm 329 drop 2384 rekey 138/162 gap 20/60 99.37% ev 0
```

## The runs behind the present figures

`e375d1e` and the baseline `c6a225d`, alternately, as `bench/on_air.py` prints them.

```
e375d1e 9501 load 1.13
busy_call 0 air 192/271/291 by 49/111/150 rm 223 drop 2300 rekey 107/117 gap 20/60 99.38% ev 0 v 0
leader_lost 0 air 194/414/430 by 49/112/150 rm 399 drop 2278 rekey 213/254 gap 20/60 99.40% ev 0 v 0
thin_links 0 air 572/952/952 by 40/233/439 rm 866 drop 2839 rekey 302/302 gap 60/200 99.65% ev 0 v 0
small_calls 0 air 181/612/783 by 87/117/149 rm 553 drop 3785 rekey 66/255 gap 20/40 99.20% ev 0 v 0
two_people 0 air 176/178/178 by 27/85/127 rm 169 drop - rekey 60/60 gap 20/20 99.22% ev 0 v 0
restarts 0 air 287/324/324 by 193/259/287 rm 146 drop - rekey 64/64 gap 20/40 99.17% ev 0 v 0
rekey_storm 0 air 175/191/191 by 30/90/129 rm 192 drop - rekey 70/70 gap 40/60 99.71% ev 0 v 0
leader_dies 0 air 382/443/443 by 30/92/324 rm - drop 2213 rekey 268/268 gap 40/160 99.70% ev 0 v 0
split_33_27 0 air 255/415/415 by 93/170/208 rm 320 drop 1837 rekey 177/177 gap 60/140 99.68% ev 0 v 0
c6a225d 9501 load 4.40
busy_call 1 air 202/1568/3317 by 50/114/152 rm 7635 drop 9307 rekey 3480/3767 gap 40/1240 98.95% ev 0 v 1 drop.p99,gap.max,on_air.p99,rekey.p99,remove.p99
leader_lost 0 air 206/632/664 by 53/116/153 rm 685 drop 2356 rekey 461/588 gap 20/40 98.98% ev 0 v 0
thin_links 1 air -/-/- by -/-/- rm - drop - rekey -/- gap -/- 0.00% ev 0 v 10 frame_delay.p99,on_air.p99,rekey.max,on_air.count,played
small_calls 0 air 182/1163/1698 by 64/116/148 rm 1156 drop 4729 rekey 500/1040 gap 40/40 98.98% ev 0 v 0
two_people 0 air 150/186/186 by 27/83/117 rm 171 drop - rekey 56/56 gap 20/20 99.06% ev 0 v 0
restarts 0 air 281/350/350 by 185/252/280 rm 147 drop - rekey 61/61 gap 40/40 98.96% ev 0 v 0
rekey_storm 0 air 189/204/204 by 30/92/130 rm 194 drop - rekey 68/68 gap 40/40 99.00% ev 0 v 0
leader_dies 0 air 588/633/633 by 30/93/531 rm - drop 2173 rekey 516/516 gap 40/60 99.00% ev 0 v 0
split_33_27 0 air 293/529/529 by 122/201/241 rm 1055 drop 2179 rekey 82/82 gap 40/60 99.00% ev 0 v 0
busy_call: peer 51 missed 1240 ms of peer 13, from 32.797 s to 34.037 s
thin_links: peer 5's join at -30.555 s waited for peer 0 to hear peer 5 for 10288 ms in a healthy call (limit 10000)
thin_links: call "ops" did not form: peer 33 lacks a view of all
e375d1e 9502 load 7.95
busy_call 0 air 196/288/358 by 51/114/153 rm 273 drop 2326 rekey 131/201 gap 20/60 99.37% ev 0 v 0
leader_lost 0 air 197/449/470 by 51/115/152 rm 385 drop 2237 rekey 217/387 gap 20/20 99.40% ev 0 v 0
thin_links 0 air 548/1035/1035 by 40/236/410 rm 795 drop 3000 rekey 302/302 gap 80/160 99.67% ev 0 v 0
small_calls 3 air 180/652/772 by 61/116/146 rm 554 drop 2237 rekey 66/487 gap 20/40 99.22% ev 1 v 0 false_evictions
two_people 0 air 163/165/165 by 27/83/116 rm 165 drop - rekey 57/57 gap 20/20 99.06% ev 0 v 0
restarts 0 air 298/333/333 by 202/271/298 rm 150 drop - rekey 63/63 gap 20/20 99.20% ev 0 v 0
rekey_storm 0 air 175/186/186 by 30/89/129 rm 191 drop - rekey 68/68 gap 40/60 99.72% ev 0 v 0
leader_dies 0 air 424/439/439 by 33/94/322 rm - drop 2190 rekey 258/258 gap 40/60 99.71% ev 0 v 0
split_33_27 0 air 261/532/532 by 101/176/213 rm 312 drop 2120 rekey 166/166 gap 40/80 99.69% ev 0 v 0
c6a225d 9502 load 6.42
busy_call 1 air 204/1024/2474 by 56/117/155 rm 7707 drop 9241 rekey 7303/7744 gap 140/580 98.91% ev 0 v 1 drop.p99,gap.max,gap.p99,on_air.p99,rekey.p99,remove.p99
leader_lost 0 air 206/652/740 by 54/116/153 rm 605 drop 2283 rekey 471/543 gap 20/100 99.02% ev 0 v 0
thin_links 1 air -/-/- by -/-/- rm - drop - rekey -/- gap -/- 0.00% ev 0 v 10 frame_delay.p99,on_air.p99,rekey.max,on_air.count,played
small_calls 3 air 181/1128/2344 by 60/114/145 rm 660 drop 2833 rekey 486/1544 gap 140/400 98.99% ev 2 v 0 false_evictions,gap.max
two_people 0 air 163/165/165 by 27/87/117 rm 168 drop - rekey 62/62 gap 20/20 98.78% ev 0 v 0
restarts 0 air 285/383/383 by 185/254/285 rm 148 drop - rekey 61/61 gap 40/40 98.91% ev 0 v 0
rekey_storm 0 air 181/201/201 by 30/90/131 rm 193 drop - rekey 69/69 gap 40/60 99.00% ev 0 v 0
leader_dies 0 air 586/675/675 by 33/94/528 rm - drop 2186 rekey 546/546 gap 40/60 99.00% ev 0 v 0
split_33_27 0 air 262/478/478 by 93/168/207 rm 1096 drop 2178 rekey 133/133 gap 40/60 99.00% ev 0 v 0
busy_call: peer 19 missed 580 ms of peer 31, from 48.103 s to 48.683 s
thin_links: peer 6's join at -30.544 s waited for peer 0 to hear peer 6 for 10337 ms in a healthy call (limit 10000)
thin_links: call "ops" did not form: peer 33 lacks a view of all
e375d1e 9503 load 8.28
busy_call 0 air 195/273/288 by 48/111/151 rm 296 drop 2269 rekey 197/277 gap 20/60 99.35% ev 0 v 0
leader_lost 0 air 196/388/461 by 51/115/150 rm 348 drop 2230 rekey 211/222 gap 20/40 99.38% ev 0 v 0
thin_links 0 air 557/1037/1037 by 40/236/409 rm 877 drop 2766 rekey 313/313 gap 100/240 99.47% ev 0 v 0
small_calls 0 air 183/595/1040 by 88/120/151 rm 600 drop 2378 rekey 66/326 gap 20/40 99.20% ev 0 v 0
two_people 0 air 168/189/189 by 35/91/124 rm 162 drop - rekey 57/57 gap 20/20 99.00% ev 0 v 0
restarts 0 air 283/324/324 by 188/255/283 rm 149 drop - rekey 235/235 gap 20/60 99.23% ev 0 v 0
rekey_storm 0 air 184/192/192 by 31/91/134 rm 189 drop - rekey 66/66 gap 40/40 99.71% ev 0 v 0
leader_dies 0 air 447/461/461 by 33/100/367 rm - drop 2201 rekey 342/342 gap 40/60 99.70% ev 0 v 0
split_33_27 0 air 256/466/466 by 95/170/210 rm 355 drop 2098 rekey 148/148 gap 40/160 99.69% ev 0 v 0
c6a225d 9503 load 5.85
busy_call 1 air 203/1654/2796 by 51/115/153 rm 8736 drop 11155 rekey 7649/8183 gap 40/700 98.97% ev 0 v 1 drop.p99,gap.max,on_air.p99,rekey.p99,remove.p99
leader_lost 0 air 204/623/763 by 52/115/152 rm 615 drop 2305 rekey 474/550 gap 20/40 98.99% ev 0 v 0
thin_links 1 air -/-/- by -/-/- rm - drop - rekey -/- gap -/- 0.00% ev 0 v 10 frame_delay.p99,on_air.p99,rekey.max,on_air.count,played
small_calls 3 air 180/1371/2406 by 92/123/164 rm 976 drop 5283 rekey 385/1055 gap 160/180 98.95% ev 1 v 0 false_evictions,on_air.p99
two_people 0 air 173/191/191 by 35/90/122 rm 172 drop - rekey 57/57 gap 20/20 98.78% ev 0 v 0
restarts 0 air 260/345/345 by 162/232/260 rm 150 drop - rekey 64/64 gap 40/40 99.00% ev 0 v 0
rekey_storm 0 air 190/202/202 by 31/92/131 rm 193 drop - rekey 67/67 gap 40/60 98.99% ev 0 v 0
leader_dies 0 air 598/658/658 by 34/97/546 rm - drop 2189 rekey 539/539 gap 40/60 98.99% ev 0 v 0
split_33_27 0 air 258/581/581 by 89/167/208 rm 1050 drop 2179 rekey 134/134 gap 40/60 99.00% ev 0 v 0
busy_call: peer 1 missed 700 ms of peer 10, from 21.734 s to 22.434 s
thin_links: peer 9's join at -30.518 s waited for peer 0 to hear peer 9 for 16155 ms in a healthy call (limit 10000)
thin_links: call "ops" did not form: peer 30 lacks a view of all
```
