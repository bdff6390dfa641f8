# A carrier that is in reach is not used

Area: networks. Status: open.

**Found by** testers (models), with real processes behind NATs. Each showed in every one of at least three runs. The causes are by reading, and no fix was tried.

| Steps | What comes | Cause |
| --- | --- | --- |
| At the base, whose router has no hairpin, type the carrier's public address. Or type it before the carrier runs. Switch off, and start at a shelter | *No call yet*, with no word of a carrier. An evacuation order does not come | An address is saved only once it has answered (`peer/introducing.rs`) |
| UDP is blocked. A colleague's address on the LAN is typed too, or somebody there carries | Off the air for good. `doctor` gives 0, and says that calls still work | An address is dialled only if it has carried before, or if no other introducer works (`Client::is_vital`) |
| UDP is blocked. The carrier was only an introducer when it was last reached | The same, and `muster via` does not help | That it did not carry is kept for good |
| UDP is blocked. Another organisation's carrier on the same host has TCP port 443 | The same | Any peer answers a hail, and `host/ways/fallback.rs` takes the first port again after it has failed |
| Be carried at a shelter, and then restart on the carrier's own LAN | *A carrier is lost*, still after 50 s, while it carries | Its silent public address is not matched with the device that answers (`introducing/carried.rs`) |

**Tests.** The first four each have one that is expected to fail: in `tests/commands/open/carriers.rs`, `crates/node/tests/ringing/open.rs` (two) and `host/ways/fallback/tests.rs`. The last has none.
