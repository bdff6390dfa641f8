//! Relatives that do not come together.

found! {
    closed_for_good;
    no_chain_in_a_frozen_call: "Calls stay stuck or apart", "breaks progress";
    no_chain_on_a_channel_1: "Calls stay stuck or apart", "breaks progress";
    no_chain_on_a_channel_2;
    overtaken_roll;
    stale_trail_1;
    stale_trail_2;
    stranger_relative;
}
