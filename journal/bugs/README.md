# Bugs

One file for each bug, or kind of bug, that has been worked on since the second release, `8284b24`. It says who found it, how it
showed, its cause, the fix, the test and the cost. [bugs.md](../bugs.md) has the earlier ones. To list the titles, run `grep -m1 '' *.md`.

The reviews, trials and testers that these files name were all models. Nothing here was found in the field.

## Still open

These files have the causes and the failed tries for each of the README's [known issues](../../docs/reference/known-issues.md).

| Known issue | Files |
| --- | --- |
| Calls stay stuck or apart | [outside-for-over-ten-seconds](outside-for-over-ten-seconds.md), [shift-hangs-up-in-order](shift-hangs-up-in-order.md), [queue-that-has-gone](queue-that-has-gone.md), [stuck-without-a-full-link](stuck-without-a-full-link.md) |
| Two who move together lose each other | [movers-lose-each-other](movers-lose-each-other.md), [retired-call-seats-the-barred](retired-call-seats-the-barred.md) |
| A radio can fill itself | [faults-that-keep-a-radio-full](faults-that-keep-a-radio-full.md), [full-radio-looks-empty](full-radio-looks-empty.md), [camp-returns](camp-returns.md), [multicast-stops-after-a-stall](multicast-stops-after-a-stall.md), [channel-blackout-fills-a-radio](channel-blackout-fills-a-radio.md), [unseen-queues](unseen-queues.md), [tries-without-a-budget](tries-without-a-budget.md), [quiet-call-fills-a-radio](quiet-call-fills-a-radio.md) |
| A leaver's old record can take a text | [who-had-a-seat](../who-had-a-seat.md#what-it-costs) |
| Old disks forget a bar | [bar-lost-with-old-disks](bar-lost-with-old-disks.md) |
| Altered code can use a revoked device's ticket | [revoked-device-invites-a-listener](revoked-device-invites-a-listener.md) |
| A revoked newcomer can hear guests | [revocation-told-once](revocation-told-once.md) |
| A regrouper misses a revocation | [revocation-told-once](revocation-told-once.md) |
| The expelled can invite a listener | [removed-keep-a-say](removed-keep-a-say.md) |
| A leaver can return on a cancelled ticket | [leaver-listed-as-dropped](leaver-listed-as-dropped.md) |
| A restart can forget part of a vote | [votes-that-ended-wrongly](votes-that-ended-wrongly.md) |
| One person's bar keeps two calls apart | [expelled-by-a-minority](expelled-by-a-minority.md) |
| Thin links have gaps | [bad-link-keeps-a-backhaul-full](bad-link-keeps-a-backhaul-full.md), [caps-not-found](caps-not-found.md), [views-outrun-a-site](views-outrun-a-site.md), [backhaul-queue-passes-for-a-cut](backhaul-queue-passes-for-a-cut.md), [voice-behind-bulk-on-a-backhaul](voice-behind-bulk-on-a-backhaul.md), [repair-that-nothing-opens](repair-that-nothing-opens.md) |
| A bridge between sites is found late | [path-that-fails-in-a-silence](path-that-fails-in-a-silence.md), [bridge-hidden-by-its-own-search](bridge-hidden-by-its-own-search.md), [one-way-cut-in-a-camp](one-way-cut-in-a-camp.md), [relay-that-goes](relay-that-goes.md) |
