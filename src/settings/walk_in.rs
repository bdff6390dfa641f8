//! Signing in with a deputy, on the page or with `muster walk-in`.

use std::io::{self, IsTerminal};
use std::time::Duration;

use muster_screen::qr;
use muster_session::failure::{Failure, Reason};
use muster_session::org::plan::{Offer, PlanReport};
use muster_session::report::Report;
use serde_json::{Value, json};

use super::{DeviceSettings, ShiftChange};
use crate::output::Printer;

const LOOK_EVERY: Duration = Duration::from_millis(100);

impl DeviceSettings {
    /// Whether the device has no card, or a walk-in's that has ended.
    pub fn may_walk_in(&self) -> bool {
        let has_lapsed = || {
            self.session
                .call(|_, cx| cx.peer.out(&cx.peer.device()) == Some(muster_node::Out::Lapsed))
        };
        self.stays_up && (!self.has_card || self.is_walk_in && has_lapsed() == Ok(true))
    }

    pub(super) fn walk_in_state(&self) -> Option<Value> {
        let offer =
            |(id, offer): (String, PlanReport)| json!({"id": id, "words": offer.to_string()});
        self.may_walk_in().then(|| json!({"offer": self.offer().ok().flatten().map(offer)}))
    }

    pub(super) fn new_code(&self) -> Result<(String, Vec<Vec<bool>>), Failure> {
        if !self.may_walk_in() {
            return Err(Reason::NotPossible.because("this device has a card: end the shift first"));
        }
        let code = self.session.call(|_, cx| cx.peer.await_deputy())?.text();
        let modules = qr::modules(&code, qr::Medium::Screen)?;
        Ok((code, modules))
    }

    /// Takes the card that is offered, if it is still that of the device `id`.
    pub(super) fn take_offer(&self, id: &str, told: &str) -> Result<Value, Failure> {
        let card = self.session.call(|_, cx| cx.peer.take_offered_card())?;
        let card = card.filter(|it| it.credential().device.to_string() == id);
        let card = card.ok_or(Reason::NotPossible.because("that card is no longer offered"))?;
        self.change_shift(ShiftChange::Begin(card.into()), told)
    }

    /// Shows a code, and asks about each offer unless the person has `agreed` beforehand. If yesterday's card still
    /// counts, that waits until the device hears that it has ended.
    pub fn sign_in(&self, agreed: bool, output: &mut Printer) -> Result<(), Failure> {
        while !self.may_walk_in() {
            std::thread::sleep(LOOK_EVERY);
        }
        loop {
            let (code, modules) = self.new_code()?;
            if io::stderr().is_terminal() {
                eprint!("{}", picture(&modules));
            }
            output.print(&Report::Plan(PlanReport::Code { code }))?;
            let (id, offer) = loop {
                match self.offer()? {
                    Some(offer) => break offer,
                    None => std::thread::sleep(LOOK_EVERY),
                }
            };
            output.print(&Report::Plan(offer))?;
            // What a card that has ended has not sent, it never can. So the person is told, and may go on.
            let mut told = String::new();
            while agreed || agrees()? {
                match self.take_offer(&id, &told)?["loss"].as_str() {
                    Some(loss) => loss.clone_into(&mut told),
                    None => return Ok(()),
                }
                eprintln!("Taking the card loses this. {told}");
            }
        }
    }

    fn offer(&self) -> Result<Option<(String, PlanReport)>, Failure> {
        let card = self.session.call(|_, cx| cx.peer.offered_card().cloned())?;
        Ok(card.map(|it| (it.credential().device.to_string(), PlanReport::Offer(Offer::of(&it)))))
    }
}

fn agrees() -> Result<bool, Failure> {
    eprint!("Take it? Type yes or no: ");
    let answer = io::stdin().lines().next().transpose()?;
    let answer = answer
        .ok_or(Reason::NotPossible.because("nobody has answered, so the card was not taken"))?;
    Ok(["y", "yes"].contains(&answer.trim().to_lowercase().as_str()))
}

/// Two rows of modules to a line, black on white whatever the terminal's colours.
fn picture(modules: &[Vec<bool>]) -> String {
    let line = |rows: &[Vec<bool>]| {
        let is_dark = |row: usize, at: usize| rows.get(row).is_some_and(|it| it[at]);
        let mark =
            |at| [[' ', '▄'], ['▀', '█']][usize::from(is_dark(0, at))][usize::from(is_dark(1, at))];
        format!("\x1b[30;107m{}\x1b[0m\n", String::from_iter((0..rows[0].len()).map(mark)))
    };
    modules.chunks(2).map(line).collect()
}
