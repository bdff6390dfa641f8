//! What a name looks like, as against how it is spelt: Unicode's confusables (UTS #39).

use std::cell::RefCell;
use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use unicode_normalization::UnicodeNormalization;
use unicode_security::general_security_profile::IdentifierType;
use unicode_security::{GeneralSecurityProfile, skeleton};

/// Several full calls. Every member's name is compared with every other's, ten times a second.
const REMEMBERED: usize = 1_024;

#[derive(Clone, Copy)]
pub struct Looks {
    /// With letter case dropped before and after: `I` is to pass for both `i` and `l`.
    shapes: [u64; 2],
    /// Whether it shows nothing, or something like a tag.
    pub misleads: bool,
}

impl Looks {
    pub fn of(name: &str) -> Self {
        thread_local!(static KNOWN: RefCell<HashMap<String, Looks>> = RefCell::default());
        KNOWN.with_borrow_mut(|known| {
            if known.len() > REMEMBERED {
                known.clear();
            }
            let looks = known.get(name).copied();
            looks.unwrap_or_else(|| *known.entry(name.to_owned()).or_insert(Self::new(name)))
        })
    }

    fn new(name: &str) -> Self {
        let seen = as_seen(name);
        let shape = |text: &str| String::from_iter(skeleton(text)).to_lowercase();
        let shapes = [shape(&seen), shape(&seen.to_lowercase())];
        Self {
            misleads: seen.is_empty() || shapes[0].contains('#'),
            shapes: shapes.map(|it| BuildHasherDefault::<DefaultHasher>::new().hash_one(it)),
        }
    }

    /// For each of `all`, whether it resembles another of them.
    pub fn have_doubles(all: &[Self]) -> impl Iterator<Item = bool> {
        let mut bearers = HashMap::<u64, usize>::new();
        for Self { shapes: [one, other], .. } in all {
            *bearers.entry(*one).or_default() += 1;
            *bearers.entry(*other).or_default() += usize::from(one != other);
        }
        all.iter().map(move |it| it.shapes.iter().any(|shape| bearers[shape] > 1))
    }

    pub fn resembles(self, other: Self) -> bool {
        self.shapes.iter().any(|shape| other.shapes.contains(shape))
    }
}

/// What texts in upper case have in common if they read alike. That takes in Turkish's dotted `İ`,
/// whose lower case has the plain `I` for its upper.
pub fn outline(upper_case: &str) -> String {
    const DOT_ABOVE: char = '\u{307}';
    skeleton(upper_case).filter(|it| *it != DOT_ABOVE).collect()
}

/// Without what shows nothing, and with wide letters and the like made plain.
pub fn as_seen(name: &str) -> String {
    if name.is_ascii() {
        return name.replace(char::is_whitespace, "");
    }
    const BLANK_BRAILLE: char = '\u{2800}';
    let is_unseen = |c: &char| {
        c.identifier_type() == Some(IdentifierType::Default_Ignorable)
            || c.is_whitespace()
            || *c == BLANK_BRAILLE
    };
    name.chars().filter(|c| !is_unseen(c)).nfkc().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_read_alike_resemble_each_other() {
        let resembles = |(one, other)| Looks::of(one).resembles(Looks::of(other));
        for pair in [
            ("Åsa", "åSA"),
            ("Sam Lee", "Sam\u{200b} Lee"),
            ("Lou Fox", "Lou\u{a0} Fox\u{3164}"),
            ("José", "Jose\u{301}"),
            ("Ana", "An\u{430}"),
            ("Ana", "\u{391}na\u{fe0f}"),
            ("Bill", "BiII"),
            ("Bob", "\u{ff22}0b"),
        ] {
            assert!(resembles(pair), "{pair:?}");
        }
        for pair in [("Ana", "Anna"), ("TEAM-1", "TEAM-2"), ("कमल", "कोमल")] {
            assert!(!resembles(pair), "{pair:?}");
        }
    }

    #[test]
    fn doubles_are_those_that_resemble_another() {
        let all = ["Bill", "Ana", "BiII", "Anna", "III", "iii", "Ian", "ana"].map(Looks::of);
        let by_pairs = all.map(|one| all.iter().filter(|other| one.resembles(**other)).count() > 1);
        assert_eq!(Vec::from_iter(Looks::have_doubles(&all)), by_pairs);
        assert_eq!(by_pairs, [true, true, true, false, true, true, false, true]);
    }

    #[test]
    fn a_blank_name_or_a_false_tag_misleads() {
        for name in ["\u{200b}\u{200b}", "\u{3164}", "\u{2800}", "Ann#a1a1", "Ann\u{ff03}a1a1"] {
            assert!(Looks::of(name).misleads, "{name:?}");
        }
        let long: muster_node::Name = "लक्ष्मीनारायण वेंकटसुब्रमण्यम कृष्णमूर्ति".parse().unwrap();
        assert!(!Looks::of(long.as_str()).misleads);
    }
}
