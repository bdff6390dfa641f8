# A device on many channels

Area: organisation. Status: decided.

## The problem

`field/dispatcher` puts one device on sixteen channels, and throttles it to 700 kbit/s behind a queue of 1.5 s. It founded them all, so it led them all. Each channel
also searched at its own pace, and a restart swept every neighbour sixteen times.

## The decision

The controller was left as it is, and the device sends less.

| Rule | What it spares |
| --- | --- |
| A device in five or more calls ranks last among the fit to lead | The views and bulletins of every call |
| It knocks at one door of each call, and waits 300 ms | Two doors every 90 ms |
| Channels share one pace of searching, and one who finds its saved call live sweeps for no other | Sixteen sweeps |
| Nobody knocks at a stray from a member of another call | Every call's knock at every stray |
| A sweep begins with those who were last on the channel | Eighty knocks at other channels' people |

The first four were measured together: on four seeds the p99 to be on the air was 0.7 to 2.3 s. The worst was the dispatcher's own return to a channel, whose members it had
met longest ago, and so tried last. With the fifth, and the other changes since, eight new seeds give 0.3 to 0.9 s.

The list is the view that a device keeps of a call that it has left. So it is in memory only, and holds for sixteen calls.

The lab's closing roll call had the dispatcher talk on all its channels at once, which no such uplink carries. It now calls a device in one roll at a time.
