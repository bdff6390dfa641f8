//! A call whose members are in reach, and which does not go on.

found! {
    takeover_livelock_1;
    takeover_livelock_2;
    two_hubs_1;
    two_hubs_2;
    tie_breaker_astray;
    two_groups;
    no_address_1;
    no_address_2;
    moved_before_a_blackout;
    disk_stays_full;
    no_seat_after_a_heal: "Calls stay stuck or apart", "breaks progress";
    invalid_roll: "Calls stay stuck or apart", "breaks progress";
    left_out_by_a_regroup: "Calls stay stuck or apart", "breaks progress";
}
