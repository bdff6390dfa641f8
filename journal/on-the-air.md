# Every timed run of the changing calls

[The figures](../docs/performance.md#time-to-be-on-the-air) are medians and ranges of these lines,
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
