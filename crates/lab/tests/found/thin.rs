//! Thin links that the talkers fit.

found! {
    backhaul_control: "Thin links have gaps", "breaks time";
    backhaul_control_two_camps: "Thin links have gaps", "breaks time";
    backhaul_voice;
    cap_not_found: "Thin links have gaps", "breaks time";
    cap_not_found_channel;
    deep_queue_12;
    deep_queue_40: "Thin links have gaps", "breaks time";
    first_word;
    narrow_after_a_queue: "A large camp is slow to notice a listener without multicast", "breaks time";
    narrow_ten;
    too_many_talkers: "Thin links have gaps", "breaks time";
    token_bucket;
    token_bucket_deep;
}
