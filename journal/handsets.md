# A phone as a handset

Area: equipment. Status: decided.

## The problem

Volunteers own phones, and no app could be tested on one. A browser is the only thing that all have. Away from loopback it gives no microphone
without TLS, and it has no UDP but WebRTC's.

## Options

Figures marked † are from trials on `783b1573`, in desktop Chromium.

| Question | Option | Verdict |
| --- | --- | --- |
| Who holds the keys | The browser, with the core as WebAssembly | It ran†, in 2.2 MB. But the laptop serves the code and could take the keys anyway, a browser may evict saved votes, and a sleeping phone is a missing voter |
| | The laptop | Chosen. So members must be told: the seat names the laptop |
| How handsets are kept apart | Several peers in one process | Not built. Every request of the page would need a check of whose it is |
| | A process, home and port for each | Chosen. Nothing in the session knows of other handsets, and one that crashes is started again alone |
| TLS | A warning that is clicked through | Worked†, but anybody on the LAN could pose as the laptop |
| | A root of the laptop's, limited to one `.local` name | Chosen. A test has it sign for other names and for addresses, and a client refuses each |
| Sound | The page's WebSocket | 800 kbit/s each way, also in silence†, and TCP stalls on loss |
| | WebRTC, by `str0m` | Chosen. See [the rates](../bench/RESULTS.md#handsets) |

## Dating sound

A newcomer must hear nothing from before its seat, so each block needs a time before which it was not captured. A page on the same device stamps its blocks.
WebRTC's packets have only an RTP clock, and their arrival proves nothing, since the network can hold them.

So the peer sends its time twice a second, and the page answers with how many packets it had sent by then. Every later packet left after that time, and the RTP clock dates
the rest. Delay can then only make sound look older. The 60 ms that the browser takes from microphone to packet is an assumption: a Bluetooth headset may take longer, and that cannot be seen.

The same answers show that the page is awake, so a locked phone stops counting as a listener with no further mechanism.

A test queues the handset's packets while it speaks and a recorder joins, and then lets them go. With sound dated by its arrival the recorder hears it, and with these stamps it does not.

## Naming the laptop

| Option | Verdict |
| --- | --- |
| In the handset's name | A card fixes the name, and any name can imitate it |
| A new field of each seat | A byte more for everybody, in every list and knock |
| The laptop's device id | The laptop need not be in the call, so nobody could show a name |
| A new kind of seat, with the first 24 bytes of the laptop's name | Chosen. Other seats encode as before. A knock is limited to 1,100 bytes, hence the cut: a test joins with the longest of both names |

In events a handset's kind stays `person`, and `holders` is new, so a program that reads `kinds` goes on working.

## A wrong guess

After the laptop's crash the test heard noise, with a likeness of 0.5 to the sentence. That looked like a fault of the reconnection. But the test tapped the loudspeaker anew
for each link, and all taps wrote into one recording.

## What a review found

The page could send any request about positions, and one of those names a map's address. So a handset could have had its laptop connect anywhere. Only a command can set an address now.

## Presses that were lost

The check from outside lost most of a press now and then, mostly just after the handset was in range again. A copy of its story went out of range twelve times, and printed what each 20 ms held.

| Cause | How it showed | Mend |
| --- | --- | --- |
| The socket that the page had given up lived on at the laptop. When TCP at last delivered its *release* and its end, they closed the microphone in the middle of a new press | After 4 to 6 s out of range: 0 to 4 notes of 15, and then silence | A handset's new socket ends the turn of the old one. The page raises again any alert that has no receipt, and gives an unsent text back to its person |
| Once Chromium has seen loss, it spends part of its fixed 20 kbit/s on copies, and the rest garbles a tone | All frames came. Of 18 presses, 11 had only 11 to 13 notes. With no copies, or with 32 kbit/s, each had 14 or 15 | 32 kbit/s, which keeps the copies. What speech gains was not measured |
| A press waited behind any act that TCP had yet to repeat, and sound from before its arrival is dropped | By reading: the story's filter refuses packets at their sender. A test holds the socket | Acts are numbered, and repeated on the sound's own channel. Sending only presses there would let one overtake the choice of a channel |
| If a link's first packets were lost, all its sound was dated that much too early, and each press clipped by as much | By reading, and then a unit test | RTCP's sender reports say how many there were |

The first guess was the third row, which was not what the story had met. With the same seed, the old program failed 3 presses of 30, and the new one none of 60: its worst had 13 notes.

## Not tried

Any phone, Safari, a real lock screen, installing the root on Android or iOS, and Wi-Fi. In the tests a host rule gives Chromium the laptop's address, and the multicast DNS answer is checked by itself.
