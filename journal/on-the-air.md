# Every timed run of the changing calls

[The figures](../docs/performance.md#time-to-be-on-the-air) are medians and ranges of these lines,
which `bench/on_air.py` printed and whose help explains them. The names of missed bounds are left
off. No run was repeated or left out.

The baseline is `c6a225d`. It never formed `thin_links`, so that line's 0% measures nothing.

An earlier build, `4f6563e`, had left gaps of 2,280 ms in `busy_call` and 1,400 ms in `split_33_27`
([wakes](wakes.md#did-people-wait-longer)). Neither came back here, but the first was never
explained, and these are other seeds.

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
```
