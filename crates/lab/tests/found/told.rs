//! People who are left out beside a frozen call, and are not told in time.

found! {
    told_late: "Somebody who is left out can be told late", "was left out beside";
}
