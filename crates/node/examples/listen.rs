//! Joins a call, says who is in it and who is first heard, and hangs up when Enter is pressed.
//!
//! `cargo run -p muster-node --example listen -- HOME TICKET [ADDRESS]`

use std::collections::BTreeSet;
use std::error::Error;
use std::{env, io};

use muster_node::{Action, Context, Event, Home, Kind, Node, Ticket};

fn main() -> Result<(), Box<dyn Error>> {
    let mut args = env::args().skip(1);
    let (home, ticket) = args.next().zip(args.next()).ok_or("give a home and a ticket")?;
    let ticket: Ticket = ticket.parse()?;
    let address = args.next().map(|address| address.parse()).transpose()?;

    // This runs on the peer's thread, so it must not block.
    let mut heard = BTreeSet::new();
    let app = move |cx: &mut Context, action| match action {
        Action::Play(_, speaker, _frame) if heard.insert(speaker) => println!("hears {speaker:.8}"),
        Action::Event(_, Event::View(view)) => {
            let names: Vec<_> = view.seats.iter().map(|seat| seat.name.as_str()).collect();
            println!("view {}: {}", view.number, names.join(", "));
        }
        Action::Event(_, Event::Refused(why)) => println!("waiting: {why}"),
        Action::Event(_, Event::Ended(_)) if cx.peer.status(cx.now).is_empty() => cx.stop(),
        _ => {}
    };
    let node =
        Node::start_as(Kind::Recorder, Home::open(home)?, "Listener".parse()?, address, app)?;
    node.with(move |peer, now| peer.join(now, &ticket))?;

    io::stdin().read_line(&mut String::new())?;
    node.with(|peer, now| {
        peer.status(now).iter().try_for_each(|it| peer.leave(now, it.branch_id))
    })??;
    Ok(node.wait()?)
}
