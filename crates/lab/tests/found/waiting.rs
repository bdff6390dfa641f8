//! People who wait for long on links that have room.

found! {
    leave_taken_back_too_late;
    queue_that_has_gone: "Calls stay stuck or apart", "breaks progress";
    returner_deaf_to_the_leader: "Calls stay stuck or apart", "breaks progress";
    only_the_barred_is_found: "Calls stay stuck or apart", "breaks progress";
    nobody_but_the_dropped_answers: "Somebody who is left out can be told late", "was left out beside";
    co_movers_lose_their_third: "Two who move together lose each other", "breaks time";
}
