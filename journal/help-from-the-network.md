# What the network can do for a thin link

## The problem

On a thin link voice waits behind control, and a device loses words while it finds its cap. Twenty rules for senders had gained nothing on fresh seeds.
What had gained lay outside the protocol: a router that sorts, a cap that is a setting, and a mover that knows it has moved. The manual said only "send voice first", which with strict priority starves the keys.

## The router's recipe

`packaging/voice-first.sh` is HTB with two classes, since that is in nearly every kernel. Neither CAKE nor `prio` was in ours.

| One talker behind 500 kbit/s, beside an upload | Longest gap, ms |
| --- | --- |
| A plain queue of a second | 1,038 |
| The recipe, six runs | 61 to 82 |

A wrong guess: that a `bfifo` would do for the short queue. The upload then got only 141 kbit/s over IPv6. We took the cause to be merged segments that are longer than the whole queue.
With a `tbf` in its place, which cuts them up, it gets 295 to 324.
