# Guests knew only of the revoked devices that their call listed

Area: secrecy. Status: fixed.

**Found by** a developer (a model), with two marked tests.

**How it showed.** A revoked device that a guest let in heard the guests until a card holder's warning came. And if it had hung up before a blackout, and only a later member had its notice,
its ticket stayed open to altered code: those who remembered the device had no notice, and the one with the notice did not remember it.

**Cause.** A guest was told of a revocation only once the device was listed or proposed.

**Fix.** Card holders give guests all their notices, and guests pass them on (`enrolment/sharing.rs`). Guests cancel tickets as card holders do.
A card holder passes on no other organisation's notices unless the call lists the device: one guest with an organisation of its own could else have everybody shut anybody out.

**Tests.** In `crates/lab/tests/secrecy/revocations.rs`: the two that were marked, and `guests_pass_on_the_notices_about_devices_that_they_have_never_met`.

**Cost.** A guest downloads and saves up to 7,168 notices, and so learns the revoked callsigns. Wire messages change.

**What failed.** At first every member made an offer each second, and all asked the leader about the ticket at once. That broke promise 5 in `a_camp_of_sixty_keeps_time_as_twenty_talkers_draw_keys`.
Now eight offer in a second, and they ask in turns.

**What remains.** A guest that has yet to be given a notice cannot heed it.
