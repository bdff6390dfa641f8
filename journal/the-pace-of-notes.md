# The pace of notes

Area: messages. Status: decided.

## The problem

At first each author rested 200 ms between flights of up to 3 KB. That bounds one author. But a note for 60 costs three multicasts and 59 receipts, so the
cost is in the receipts and in the number of authors. All figures are from the simulator, on one seed unless more are given. The Wi-Fi is that of `radio/shared_radio`, with 60 on it and two talking.

| Load | A rest for each author: % of frames played; longest gap, ms | One pace for the call |
| --- | --- | --- |
| None | 99.7; 120 | 99.7; 100 |
| One sends 400 texts, of which 16 to 24 are taken | 99.7; 80 | 99.7; 120 |
| All 60 send three texts in one instant | **92.5; 580** | 99.4; 160 |
| All 60 raise an alert in one instant, and then acknowledge all | **83.1; 500** | 99.3; 160 |

The price is time. Those 180 texts had all come after 6 s, and now some take over 30 s. The right column is of a later build, whose links had changed too.

## The rule

Each flight takes a spell of the call's time, which everybody who hears it reckons alike. Receipts take turns within the spell, and nobody sends a text before its end. That
bounds packets with no estimate of the network. Found by reading, and changed with it:

- After any join, each waiting text left for every reader in one burst. It now goes in rounds of 2 KB.
- Each latecomer's receipt was told to everybody. Now only those of over an eighth of the call are.
- Sixty authors could together write more than a board holds, before any had heard of the others. Each now has its share.

The shared pace alone took the 60 alerts from 83.1 to 90.6% played. Pacing the acknowledgements, and sending each as one datagram, took them to 98.7, and the air from 65 to 32%.

## A thin backhaul

Two camps of ten share 256 kbit/s, and three people flood with texts of 1,000 letters. A spread crosses with its parity, about three times its length.

| Option | % played | Longest gap, ms | Against |
| --- | --- | --- | --- |
| No flood | 99.7 to 99.8 | 20 to 80 | |
| The pace as above | 73 | 12,780 | |
| A spread counts four times | 95.0, 95.1, 99.8 | 540, 540, 40 | The three still set out together |
| That, and authors set out far apart | 96 to 99.8 | 220, 240, 6,220, 7,020 | The long gaps came as everybody spoke in turn, at the run's end |
| That, and slower still after a queue | 97.8 to 99.7 | 40 to 260 | Every call is slow: five texts of 600 letters took over a second to cross an idle call of seven, and two tests failed |
| **Apart, and slow only for a minute after a queue** | 95.1, 96.5, 97.0 | 300, 340, **640** | The first burst is not held back |

The last was chosen at first, since idle calls are common and three floods on so thin a link are not. At 512 kbit/s the fourth option had no gap. [The fifth](notes-always-slow.patch) is kept as a patch, in a slightly later form than the one whose gaps were measured.

## The same backhaul, again

Three of one camp each wrote all the texts of 1,000 letters that they could, while one person talked. Gaps were now of up to 16 s, and 60 KB of text became about 1.6 MB of unicast with two talking.
So the pace was not the fault. Reading the code showed three ways in which copies multiplied:

- A spread held the oldest text that anybody was owed. One late receipt left too few for a spread, so the next text went to each reader apart.
- A repeat was a whole reliable copy, though mostly the receipt had been lost. So was each step of the ring.
- Thrift began only after a queue had been seen, and an author does not see one on its own way out.

| Seeds 1 to 4; 40 s, with the flood from 5 s | % played | Longest gap, ms |
| --- | --- | --- |
| No flood | 97.3 to 97.7 | 280, 220, 220, 300 |
| Before | 83.7 to 93.3 | 12,780, 600, 15,740, 12,780 |
| Laggards first; a long text is offered before it is repeated; thrift whenever a reader is beyond a shared link | 94.9 to 97.8 | 220, 320, 140, 320 |
| **That, and authors take turns round a dial, the first too** | 96.9 to 97.5 | 260, 180, 220, 200 |

The three changes of the third row were not measured apart. With the flood at 65 s of 100, that row still had a gap of 820 ms, and the last has the same longest gaps as no flood, and the same 98.5%.
Two talkers do not fit this link even with no flood (93 to 97% played, gaps to 1.6 s). A flood takes that to 90 to 94% and 3.9 s, where it was 66 to 85% and 22 s.

The price is time, also on a wide backhaul, since the rule knows no rate: a long text crosses every 2.5 s, and waits up to 1 s for its turn. One short text leaves at once.
Texts could then be written faster than they leave, so those that nobody has yet count against the allowance.

**A wrong turn:** at first every unicast copy called for thrift. On the busy Wi-Fi, texts that a join had overtaken then took 17 s on 2 seeds of 24. Now only copies that cross do, and the slowest of 16 other seeds took 8.8 s.

## Returners

Each returner is owed every standing alert and each text that it missed, by as many authors, most of whom have no link to it yet. With seven returners a second, up to five alerts and a text a second:

| | % of the air, one seed | Seeds of three on which the radio filled, in a longer run |
| --- | --- | --- |
| No notes | about 49 | 0 |
| Each as a reliable message, with a reliable receipt | 73 | 3 |
| **One datagram each way at first, where the air is shared** | 66 | 1 |

**A wrong guess:** the first such runs filled the radio, and so did one of five with no notes at all. That was taken to clear the notes. Once the links were mended, only the runs with notes filled it.

**Still open.** Notes cost that radio a sixth of its air, and can tip it over. About half of the copies went round the ring, likely to readers who had the note already. Readers in earshot are now told of each
latecomer. With three returners a second that showed no change in air (32 to 40%, from 34 to 37), and seven were not measured again. Having the returner say what it lacks, once and aloud, was not tried.

## A text that a join overtakes

A newcomer has the view's key and may not read an earlier text. So each waiting text went to each reader apart, and crossed a backhaul once for each.

| Option | Verdict |
| --- | --- |
| Seal it under the view in which it was written | Somebody who has since been removed could open it |
| Draw a key, and send that to each reader | A packet for each reader, for each author and join |
| **Salt the newest view's key with a value from the earlier view** | Chosen. It costs a byte, and the newcomer lacks one part and the removed the other |

Two camps of ten share 256 kbit/s, one talks, three flood, and one joins. On eight seeds 98.2% of frames are played, where it was 95.2, and 98.7 with no flood.

## A trickle did not help

Two talkers barely fit that link. Texts were made to cross at 50 bytes a second while two talked, which is a tenth of their pace.

| Sixteen seeds | % played | Runs with a gap over 500 ms |
| --- | --- | --- |
| No text | 99.1 | 3 |
| One text of 10 letters | 98.9 | 5 |
| One of 1,000 | 95.9 | 9 |
| A flood | 97.2 | 12 |
| A flood, at a trickle | 97.5 | 11 |

So the rate of texts is not the cause. Any burst of a few kilobytes tips that link into a jam, which voice and probes then keep up. The trickle also broke `progress`, and was taken out.

Once control on thin links had a window, the same sixteen seeds were played again at `1910099d`. A flood now costs about a tenth of a point, which is less than the seeds differ.

| Talkers | No text: % played; runs with a gap over 500 ms | A flood |
| --- | --- | --- |
| Two | 99.2; 1 | 99.1; 2 |
| Three, who do not fit | 97.1; 11 | 96.9; 11 |

## A receipt that is lost twice

When thirty write at once, their receipts take 4.5 s of turns, and only then is a lost one asked for. The answer went as one bare datagram too, and losing that cost another second. It now goes reliably.
