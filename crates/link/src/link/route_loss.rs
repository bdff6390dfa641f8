//! The loss along a link's route alone, which is what people want to be told.
//!
//! One counter numbers all that a link sends, so a try at an address that leads nowhere leaves the
//! same gap as a lost packet. Only the sender knows which was which. It therefore numbers its *spells*,
//! in which all went along a proven route, and the receiver counts only between two pulses of one spell.

use crate::frame::Pulse;
use crate::loss::Loss;

/// After so many datagrams, the peer's own estimate has forgotten a gap.
const FORGOTTEN: u64 = 600;
const FIRST_SPELL: u8 = 1 << Pulse::SPELL.trailing_zeros();

pub(crate) struct RouteLoss {
    /// Ours, as in [`Pulse::SPELL`].
    spell: u8,
    /// Whether anything has gone astray since the last pulse along the route.
    is_broken: bool,
    /// The counter from which the peer's reports owe nothing to what went astray.
    clean_from: u64,
    /// That of the peer's newest pulse, and the datagrams that were expected and received since.
    heard: (u8, u64, u64),
    /// Those of them that had been overtaken. Their gaps may be counted already.
    late: u64,
    inward: Loss,
    /// In 255ths. Zero if it is not known.
    outward: u8,
}

impl RouteLoss {
    pub fn new() -> Self {
        let inward = Loss::default();
        Self {
            spell: FIRST_SPELL,
            is_broken: false,
            clean_from: 0,
            heard: (0, 0, 0),
            late: 0,
            inward,
            outward: 0,
        }
    }

    /// The datagram before `counter` has not gone along a proven route.
    pub fn stray(&mut self, counter: u64) {
        (self.is_broken, self.clean_from) = (true, counter + FORGOTTEN);
    }

    /// The flags for a pulse along a proven route.
    pub fn spell(&mut self) -> u8 {
        if std::mem::take(&mut self.is_broken) {
            self.spell = self.spell.wrapping_add(FIRST_SPELL).max(FIRST_SPELL);
        }
        self.spell
    }

    /// Counts a datagram that moved the highest counter on by `advance`.
    pub fn count(&mut self, advance: u64) {
        self.heard.1 += Loss::expected(advance);
        self.heard.2 += 1;
        self.late += u64::from(advance == 0);
    }

    /// Takes the newest pulse, once its datagram has been counted.
    pub fn handle_pulse(&mut self, flags: u8) {
        let spell = flags & Pulse::SPELL;
        let (before, expected, received) = std::mem::replace(&mut self.heard, (spell, 0, 0));
        let late = std::mem::take(&mut self.late);
        match spell != 0 && spell == before {
            true => self.inward.add(expected, received),
            false => self.inward.add(0, late),
        }
    }

    /// Takes the peer's estimate, in which every gap counts. `counter` is our next.
    pub fn handle_report(&mut self, loss: u8, counter: u64) {
        self.outward = if counter >= self.clean_from { loss } else { 0 };
    }

    /// That of the worse direction, of those that are known.
    pub fn share(&self) -> Option<f32> {
        // A quiet link may have no more pulses. What has come since needs none, if it has no gap.
        let (mut inward, (_, expected, received)) = (self.inward.clone(), self.heard);
        match received >= expected {
            true => inward.add(expected, received),
            false => inward.add(0, self.late),
        }
        inward.measured().map(|inward| inward.max(f32::from(self.outward) / 255.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_that_is_overtaken_as_a_spell_ends_or_by_the_last_pulse_is_not_lost() {
        let mut loss = RouteLoss::new();
        for (advance, spell) in [(1, 1); 10].into_iter().chain([(2, 1), (0, 2)]) {
            loss.count(advance);
            loss.handle_pulse(spell * FIRST_SPELL);
        }
        assert_eq!(loss.share(), Some(0.0));
        loss.count(2);
        loss.handle_pulse(2 * FIRST_SPELL);
        assert_eq!(loss.share(), None);
        loss.count(0);
        assert_eq!(loss.share(), Some(0.0));
    }
}
