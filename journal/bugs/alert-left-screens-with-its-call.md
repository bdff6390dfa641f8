# An alert left the map and the page with its call

Area: messages. Status: fixed.

**Found by** a tester (a model).

**How it showed.** Once its call had ended, an alert's marker was no longer renewed, and went stale in five minutes. And under a bare `muster ring`, the peer ended with the call, and the page said only *Hung up*.

**Cause.** The map's reminder asked for a call that is shown. The last scene of a peer has no notes.

**Fix.** A marker that has been put on the map is renewed for as long as its alert stands. A page whose peer has gone keeps each alert's headline as a notice. Keeping the peer up instead would hang a script that waits for `ring` to end.

**Tests.** *an alert stays on the page when its peer ends with the call*, which fails on 0.6.0, and `an_alert_is_renewed_on_the_map_after_its_call_has_ended`.

**Later.** [The terminal now leaves it in sight too.](last-words-went-with-the-screen.md)
