# An empty `MUSTER_VIA` stopped the peer

Area: networks. Status: fixed.

**Found by** the review of the operating system's edge.

**How it showed.** `MUSTER_VIA=` in a unit file, or a comma at the end of the list, gave status 2.

**Cause.** Each piece between commas had to be an address.

**Fix.** An empty piece names nobody. `muster via` still wants an address.

**Test.** `an_empty_place_in_the_list_of_addresses_names_nobody`.
