# The doctor reported loss where there was none

Area: networks. Status: fixed.

Between two NATs `doctor` said that 44 to 46% were lost, on links that lost no frame.

A link numbers all its datagrams with one counter, and loss was read from the gaps. Tries at a private address, or at a hole
that is not open yet, leave gaps too. A quiet pair sends little else, so the estimate stayed high for minutes.

| Option | Against |
| --- | --- |
| Mend the estimate that the links use | It sizes the spare fragments of messages, so every simulated run would change |
| Have `doctor` send probes | Twenty to each of 59 members, and their replies, on a network that is already in doubt |
| A count of the tries in each pulse | One more byte in every pulse |
| **Two spare bits in a pulse, which change after any try** | It needs two pulses with no try between them |

Only the last was built. The receiver counts gaps only between two pulses that have the same bits. It now says 0% there.

Real loss causes tries, so I feared that leaving those stretches out would hide it. In the simulator, with 10% lost on each hop and ten seeds, it tells a mean
of 10.5% on a punched path and 20.6% through a relay, where the truth is 19%.

My first version also took the peer's own estimate once our tries were 600 datagrams old. It told 16% for none: no pulse comes during steady talk, so the estimate was as old
as the tries. It is now judged when it arrives.

The cost is that a pair who have hardly exchanged a packet have no figure: 7 paths of 10 in a channel of six in which nobody had talked.
The links still use the old estimate, and so send more spare fragments behind NATs than they need.
