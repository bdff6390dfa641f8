# Meeting another version

Area: storage. Status: decided.

## The problem

Every datagram's first byte held a version, but one of another version was dropped as junk. A site that
had upgraded half its tablets would have seen "nobody is on this channel", and looked for a fault in the
network. Tickets were fine, since they carry their own digit. Channels, rings and saved calls use none.

Reading each saved file's error path found two more. A card of a later version was called damaged, and
`muster init` overwrote it. A later organisation's register was called damaged too, with the advice to
move it away.

## The wire

These were reasoned about, and only the last was built.

| Option | Against |
| --- | --- |
| A version inside the knock, and a signed refusal | It fixes the Noise pattern and the gate for ever |
| A version in the hail, and hail everybody while waiting | New traffic to up to 1,300 neighbours, for a rare event |
| **A fixed 8-byte reply to another version's knock or hail** | Anybody can forge it |

Since it can be forged, it changes no decision. It is only shown, only from a known neighbour, and only
eight times in a run. `doctor` asks afresh. It has a rate limit apart from the hails', because an eighth
or so of random junk looks like a foreign knock. It gives nothing away that a hail did not.

No second version exists, so the test's later peer is a socket that sends the reply.

## The home

The settings, the addresses and the tombstones have no room for a version: a tombstone is only a file's
name. Rather than four small formats there is one `format` file, which rises with any of them. It also
covers the saved notices, where refusing on the digit would let one rotten bit keep a peer from starting.
It is written without a sync, and a home that lacks it is taken as ours, so a first start is no slower.

## The fixture

`tests/saved/1` holds two homes, written by the source at `e84bc95`. Parsing them would prove little, so
the test starts both, and they must resume their saved call and hear each other. It removes the
remembered addresses first, since those ports may be another test's.
