# Talkers sent everything twice through a full backhaul

Area: transport. Status: partly fixed.

**Found by** a developer (a model), on seed 21 of `left_call_gains_a_companion`. The backhaul stayed full for 14 s with no fault.

**Cause.** Over a slow link that loses 15%, each bundle repeats the one before. A full backhaul is slow and loses that much, so the repeats kept it so.

**Fix.** No such repeats cross a backhaul.

**Test.** `backhaul_stays_full` in `found`. At 0.5.0 two seeds of eight have a gap of 6 s.

**Cost.** One or two listeners beyond a backhaul, on a link that is really bad, lose more words.

**What failed.** Sparing the repeats only once a queue had been seen, even with a minute's memory of each link's quickest round trip. A talker measures few round trips to a listener.

The first fix asked whether an envoy could serve the listener, which is never so for a lone one. Its own test still failed, as the whole suite showed.

**Still open.** That scenario has gaps of up to a second as its sites merge, on about two seeds of five. No one kind of datagram fills the link, so its test now bears a mark.
Two seeds of 24 also have a gap of up to 640 ms in their first second, where 0.5.0 has none. That is **untraced, and may be a regression**. It has a second mark. With the lone listener spared too, seed 5 has 780 ms there.
In all, eight of those seeds break a promise, against nine at 0.5.0.

**What fills the link in that first second.** On seed 5 at 0.6.0, a split cuts the other site off at 0.414 s. From 0.4 to 1.3 s the base offers about 770 kbit/s to its backhaul of 624.
About 570 of that is for those who are cut off: 305 of media, 205 of control and 59 of other datagrams. Only 206 is for the listener who has the gap.
Why 0.5.0 escapes was not found, and no fix was tried.
