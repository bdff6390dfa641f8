# Names and tickets left out IPv6

Area: networks. Status: fixed.

**Found by** a tester (a model), with real processes.

**How it showed.** A device with only IPv6 never reached a name that had an IPv4 address too, and `doctor` blamed the firewall. Nor could it use a fresh ticket whose issuer had both versions, a second interface and company.

**Cause.** Only the first address of a name was kept, and only the first of an interface was sure of a place in a ticket. IPv4 sorts first.

**Fix.** A name stands for two addresses of each version, and `doctor` is content if one answers. A ticket names one address of each version on each interface. A map's name is likewise tried at each of its addresses.

**Test.** `a_name_leads_to_a_device_at_whichever_of_its_addresses_that_answers` and `each_version_of_each_interface_is_a_way_in`.

**Cost.** Up to four times the knocks for a typed name. A host on two networks with IPv6 may print a ticket that takes two text messages.
