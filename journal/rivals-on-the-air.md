# The rivals on one channel

Area: speed. Status: measured.

The earlier comparison counted CPU with everybody talking, on a network where packets are free. On a
radio the question is how many people fit. [Performance](../bench/RESULTS.md#the-largest-call-on-one-wi-fi)
has the method and the table, and [the second release's figures](second-release-figures.md#the-largest-call-on-one-radio) the one of that time.

## Making it fair

The rivals cannot run in the simulator, so their packets are counted on loopback and priced by the same
arithmetic. Every doubt is settled in their favour: a channel that is 100% full counts as working, and
nothing is lost. Muster gets no such allowance, and without multicast it fails at 80% of the air.

The drivers first sent a packet every 20 ms, which is each system's usual setting. By that measure the
best rival fits 41, and Muster's aim of twice the best is met with room to spare. But Muster itself
bundles up to four frames, and all three rivals can send 60 ms in a packet: in Mumble it is a slider.
That cuts the packets to a third, and a packet's fixed cost is five sixths of its airtime. Mumble then
fits 100, and the aim would take 200, which is past Muster's limit of 128. Both settings are reported.

## What limits each

| System | Packets a second, at 20 ms and 60 ms | Why |
| --- | --- | --- |
| Mumble | 101 and 34 for each member | One copy for each listener, and pings. It is close to the floor for unicast |
| WebRTC | 4,000 and 1,900 at 32 members | Checks and reports for every pair grow with the square. At 50 members and 60 ms they outnumber the audio |
| Tox | 3,300 at 15 members; 2,350 at 25 | It floods each frame along a few links for each member, so it arrives over twice. The links follow from random keys, and 19 members once cost less than 18 |
| Muster, multicast | 280 at 128 members | One packet serves all listeners |

The search aims by the air that the last size took, so that Tox never has to build a call of 64 that
could not fit. It needs four to eight runs.

## Muster's own side

The script ran while the radio design was still changing.

| Commit | With multicast | With none |
| --- | --- | --- |
| `4212bc0`, newcomers talk as they join, one seed | 104 fit; 110 broke `progress`, and 116 did not form | 54 fit; 55 and 56 did not form, and 64 played 21% |
| `2d0c0d3`, newcomers listen, one seed | 128 fit, in 13% of the air | 64 played 42%, with the channel 96% full throughout |
| `c05e66b`, three seeds | 128, in 10% | 57; 58 played 96.7%, and 61 played 91% |
| `b76e1ff`, three seeds | 128, in 10% | 58; 59 played 96.7%, 60 played 80%, and 62 played 76% |

The first row was a mistake in the question: with newcomers who talk, more than two are talking while the
call forms. The search assumes that a smaller call fits if a larger one does, so it does not try every size.

Without multicast Muster sends about 40 packets a second for each member at 54, against Mumble's 34, and
takes 68% of the air where Mumble would take 54%. Past 58 it sends more and plays less. So the gap to
Mumble's 100 is partly bytes, and partly that Muster cannot use the last quarter of the channel.

## From 58 to 81 with no multicast

Voice alone took 67% of the air at 64 members, with three frames to a packet. The rest was trouble that fed itself.
A talker's burst makes a radio look like an uplink of 4 to 11 Mbit/s. So it planted a tree, whose bundles of two frames
doubled the packets. Every forwarder then used new links, whose first replies came late, and each pair
looked for a relay: 2,000 relayed packets a second at 80 members, ten seconds later.

| Step | Two talk for 12 s |
| --- | --- |
| Three frames, as before | 64 played 89% |
| Four frames from 60 listeners | 70 played 99.7%, and 80 played 27% |
| Five and six frames; trees of a huge call keep full bundles | 80 did not form on three seeds of three |
| A mesh while it fits the whole cap, trees of two frames again | 80 played 99% and 10% |
| Both, and only a stream waits for a link's first reply | 80 (five frames) played 63 to 98%; 86 (six) 97 to 99% |

Six frames therefore begin at 72 listeners. The script then gave 81: 82 broke promise 5 on one seed, 84 played 96.1%, and
92 played 84%. Voice would fill the radio at 140, so what is left is again the last quarter of the air. Mumble's 100 is
priced at a radio that is 100% full; at Muster's 74% it would fit 74.
