//! A call whose members are in reach, and which does not go on.

found! {
    takeover_livelock_1: "Calls stay stuck or apart", "breaks progress";
    takeover_livelock_2: "Calls stay stuck or apart", "breaks progress";
    two_hubs_1: "Calls stay stuck or apart", "breaks progress";
    two_hubs_2: "Calls stay stuck or apart", "breaks progress";
    tie_breaker_astray: "Calls stay stuck or apart", "breaks time";
    two_groups: "Calls stay stuck or apart", "breaks time";
    no_address_1: "Calls stay stuck or apart", "breaks time";
    no_address_2: "Calls stay stuck or apart", "breaks time";
}
