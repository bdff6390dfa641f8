# A crowd that is half on one radio

Area: transport. Status: decided.

## The problem

In `found/too_many_half_on_one_radio`, 37 talk, and 18 of them share a Wi-Fi. It filled and never cleared: 98% of the air, and 52% played. Nobody is held, because
a radio counts as full only if most talkers say so, and the 19 outside hear each other well.

## Options

| Option | Verdict |
| --- | --- |
| Let one site's talkers set the limit for all | Not built. It holds people who could have been heard, as the next row shows |
| Send no multicast twice | By arithmetic, 37 talks with repeats take 103% of the air, and 71% without. But repeats are what hides 5% loss |
| That, only with over 16 talkers and after a full queue | Chosen. Sixteen repeated talks take under half of that radio |

| Step, on eight seeds | Longest gap, s | Worst share played, % | Seeds with a wait over 10 s |
| --- | --- | --- | --- |
| Before | 24.3 | 52 | 8 |
| No repeats | 17.9 | 55 | 2 |
| A chorus does not give up multicast on two complaints, and a tree's bundles stay long | 4.7 | 89 | 0 |

The second fault was one talker, who had measured its round trips behind the queue, and so took its paths for slow ones. It went to unicast, took the radio for a cap, and planted
a tree of two-frame bundles. That one talker took a fifth of the air. At first no chorus gave up multicast so, which cost `narrow_ten` its bound when multicast really stopped. Now the radio must have been full.

Asking only eight members for a bridge, wherever many talk, gained nothing on four seeds, and was dropped.

## Not mended

The first six seconds have gaps of up to 4 s. For 300 ms nobody knows the newcomers' sites, so each gets its own copy of every talk. Those who then lack a key fetch it through a full radio.
Once all are in, the call takes 74% of the air. A crowd that does not fit even without repeats would still not be held.
