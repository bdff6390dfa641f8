//! Tickets as they come out of a text message.

use std::net::{IpAddr, SocketAddr};

use muster_base::{BranchId, DeviceId, Incarnation, Random};

use super::{dice, mangle};
use crate::ticket::TicketSecret;
use crate::{Ticket, TicketError, ViewNumber};

fn any_ticket(dice: &mut Random) -> Ticket {
    let addresses: Vec<_> = (0..=dice.below(6))
        .map(|_| {
            let ip = [IpAddr::from(dice.bytes::<4>()), dice.bytes::<16>().into()][dice.below(2)];
            SocketAddr::new(ip, [7460, u16::from_le_bytes(dice.bytes())][dice.below(2)])
        })
        .collect();
    let issued = ViewNumber(u32::from_le_bytes(dice.bytes()) >> dice.below(32));
    let issuer = (DeviceId(dice.bytes()), Incarnation(dice.bytes()));
    Ticket::new(
        BranchId(dice.bytes()),
        TicketSecret::new(dice),
        issuer,
        (issued, dice.bytes()),
        addresses,
    )
}

#[test]
fn every_ticket_leads_somewhere_and_fits_one_text_message() {
    let mut dice = dice(0);
    for _ in 0..300 {
        let ticket = any_ticket(&mut dice);
        let text = ticket.to_string();
        assert!(text.len() <= 160 && ticket.addresses().count() > 0);
        assert_eq!(text.parse(), Ok(ticket));
    }
}

#[test]
fn a_ticket_survives_what_phones_and_people_do_to_it() {
    let befores =
        ["", "Join us: ", "muster join ", "\u{feff}", "“", "Muster 4 is up. ", "muster1: "];
    let afters = ["", "\r\n", "”.", " see you at 5", " Sent from my phone 🙂", " muster8"];
    let breaks = ["\n", "\r\n> ", " ", "-\n", "\u{a0}", "\u{200b}", "\u{ad}", "=\r\n"];
    let mut dice = dice(1);
    for _ in 0..300 {
        let ticket = any_ticket(&mut dice);
        let mut text = befores[dice.below(befores.len())].to_owned();
        for letter in ticket.to_string().chars() {
            text.push(if dice.below(4) == 0 { letter.to_ascii_uppercase() } else { letter });
            text.extend((dice.below(25) == 0).then(|| breaks[dice.below(breaks.len())]));
        }
        text += afters[dice.below(afters.len())];
        assert_eq!(text.parse(), Ok(ticket), "{text:?}");
    }
}

#[test]
fn a_damaged_ticket_is_never_taken_for_another() {
    let mut dice = dice(2);
    for _ in 0..2_000 {
        let ticket = any_ticket(&mut dice);
        let text =
            String::from_utf8_lossy(&mangle(ticket.to_string().as_bytes(), &mut dice)).into_owned();
        assert!(text.parse::<Ticket>().ok().is_none_or(|read| read == ticket), "{text:?}");
    }
}

/// An older ticket leads to a peer that this one cannot talk to.
#[test]
fn its_version_is_that_of_the_wire() {
    let start = format!("muster{}", muster_link::WIRE_VERSION);
    assert!(any_ticket(&mut dice(3)).to_string().starts_with(&start));
    assert!(TicketError::Missing.to_string().contains(&start));
}

#[test]
fn the_error_names_the_cause() {
    let text = any_ticket(&mut dice(3)).to_string();
    for end in "muster8".len()..text.len() {
        assert_eq!(text[..end].parse::<Ticket>(), Err(TicketError::Damaged));
    }
    for other in ["1", "2", "3", "4", "5", "6", "7", "9"] {
        assert_eq!(text.replacen('8', other, 1).parse::<Ticket>(), Err(TicketError::Version));
    }
    for text in ["", "hello", "muster", &text[3..]] {
        assert_eq!(text.parse::<Ticket>(), Err(TicketError::Missing));
    }
    assert_eq!("muster8".repeat(100_000).parse::<Ticket>(), Err(TicketError::Damaged));
}

/// Device keys last for years, and seven bytes of any of thousands could be matched ahead of time.
#[test]
fn a_key_that_begins_like_the_issuers_is_not_the_issuer() {
    let (mut dice, issuer) = (dice(3), DeviceId([7; 32]));
    let mut like = issuer;
    like.0[31] = 8;
    let holder = (issuer, Incarnation(dice.bytes()));
    let secret = TicketSecret::new(&mut dice);
    let ticket = Ticket::new(BranchId([1; 16]), secret, holder, Default::default(), []);
    assert!(ticket.is_by(&issuer) && !ticket.is_by(&like));
    assert!(!ticket.counterfeit(&mut dice).is_by(&issuer), "a match serves one secret only");
}
