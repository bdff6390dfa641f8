# RTP's sequence numbers were taken for more than they say

Area: equipment. Status: fixed.

**Found by** a tester (a model), who held the code against what it talks to.

**How it showed.** A sender that kept its SSRC and began its numbers again lost all of a second message of 1.5 s. Six telephone keys among 3 s of G.711 made 30 holes in it, and an `unknown_rtp` event.

**Cause.** Any step back of up to 500 counted as late packets, and any number that was skipped as lost sound.

**Fix.** Packets in sequence that have no place are a new start, once the old stream has stopped for 80 ms, and none of them is lost. RFC 3550's step of 100 would still lose what follows a transmission of under 2 s. A skipped number is a loss only if the timestamps skip too.

**Test.** In `muster-voice`: `a_sender_that_numbers_each_transmission_afresh_is_heard_whole`, `packets_that_the_network_has_copied_are_played_once` and `a_telephone_s_keys_among_the_sound_are_no_loss_and_no_unknown_codec`.

**Cost.** Copies that come over half a second late, after a transmission has ended, are played.
