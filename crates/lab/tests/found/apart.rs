//! Relatives that do not come together.

found! {
    closed_for_good: "Calls stay stuck or apart", "breaks progress";
    no_chain_in_a_frozen_call: "Calls stay stuck or apart", "breaks progress";
    no_chain_on_a_channel_1: "Calls stay stuck or apart", "breaks progress";
    no_chain_on_a_channel_2: "Calls stay stuck or apart", "breaks progress";
    overtaken_roll: "Calls stay stuck or apart", "breaks progress";
    stale_trail_1: "Calls stay stuck or apart", "breaks progress";
    stale_trail_2: "Calls stay stuck or apart", "breaks progress";
    stranger_relative: "Calls stay stuck or apart", "breaks progress";
}
