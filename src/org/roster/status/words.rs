//! The words in which people write who is a member, in lower case.

/// What a column of words such as "Active" and "Resigned" is called.
pub const TITLES: &[&str] = &["status", "membership", "standing"];
/// These add nothing to a title. One with another word, such as "First aid status", is about something else.
#[rustfmt::skip]
pub const IDLE: &[&str] = &[
    "account", "as", "at", "current", "currently", "date", "effective", "employee",
    "employment", "false", "from", "is", "member", "n", "no", "of", "on", "optional",
    "or", "required", "roster", "since", "staff", "till", "true", "until", "volunteer", "y",
    "yes",
];
#[rustfmt::skip]
pub const MONTHS: &[&str] = &[
    "january", "february", "march", "april", "may", "june", "july", "august", "september",
    "october", "november", "december",
];
pub const ACTIVE: &[&str] = &["active", "isactive"];
/// In a title, these turn the word beside them round.
pub const DENIALS: &[&str] = &["not", "non", "longer"];
pub const MEMBER: &[&str] = &["active", "current", "reinstated"];
/// Each may be a status, or the title of a column of ticks or dates.
#[rustfmt::skip]
pub const FORMER: &[&str] = &[
    "resigned", "suspended", "inactive", "retired", "terminated", "deceased", "dismissed",
    "expelled", "revoked",
];
/// Each may be such a title.
pub const PARTINGS: &[&str] =
    &["resignation", "suspension", "retirement", "termination", "dismissal", "expulsion"];
/// As a title, these may be about something else.
#[rustfmt::skip]
pub const ALSO_FORMER: &[&str] = &[
    "archived", "banned", "departed", "ex", "expired", "former", "lapsed", "leaving", "left",
    "quit", "removed", "withdrawn",
];
/// A cell that is one of these is about membership, under whatever title.
pub const TELLING: &[&str] =
    &["resigned", "suspended", "inactive", "terminated", "deceased", "dismissed", "expelled"];
/// The words of statuses that take no card away.
#[rustfmt::skip]
pub const STAYING: &[&str] = &[
    "approved", "assigned", "associate", "available", "away", "call", "checked", "deployed",
    "duty", "en", "enroute", "full", "good", "holiday", "honorary", "in", "leave", "life",
    "maternity", "medical", "member", "new", "on", "operational", "parental", "part", "present",
    "probation", "probationary", "qualified", "regular", "reserve", "rest", "resting", "route",
    "scene", "senior", "sick", "signed", "staff", "staging", "standby", "standing", "time",
    "trainee", "training", "unavailable", "vacation", "volunteer",
];
/// These add nothing to one of [`SIGNED_OUT`].
pub const SIGNING: &[&str] = &["check", "checked", "clock", "clocked", "sign", "signed", "time"];
#[rustfmt::skip]
pub const SIGNED_OUT: &[&str] = &[
    "out", "off", "demob", "demobed", "demobilized", "demobilised", "demobilization",
    "demobilisation", "departure", "released",
];
pub const NO: &[&str] = &["no", "n", "not", "non", "never", "false", "0"];
/// Before "active", these say no too.
pub const ONCE: &[&str] = &["formerly", "in", "previously", "was"];
pub const YES: &[&str] = &["yes", "y", "x", "true", "1"];
