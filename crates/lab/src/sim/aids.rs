//! What a well-kept network and a real host do for the peers, and a plain run does not.

/// Each makes the lab kinder. So each is off, and a figure that used one must say so. Turn one on to
/// see what a team would gain by it. journal/help-from-the-network.md has the gains.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Aids {
    /// Have each backhaul's router send voice first, and give the rest 30% and a short queue
    #[arg(long)]
    pub voice_first: bool,
    /// Have each radio's air send voice first, and give the rest 30%
    #[arg(long)]
    pub voice_first_on_air: bool,
    /// Tell a peer that it has moved, as a real host does unless only its NAT has changed
    #[arg(long)]
    pub told_moves: bool,
    /// Start each peer with the cap that its uplink has then, as `--uplink-kbit` does
    #[arg(long)]
    pub stated_caps: bool,
}

impl Aids {
    /// The flags that turn them on.
    pub fn flags(self) -> impl Iterator<Item = String> {
        let all = [
            (self.voice_first, "--voice-first"),
            (self.voice_first_on_air, "--voice-first-on-air"),
            (self.told_moves, "--told-moves"),
            (self.stated_caps, "--stated-caps"),
        ];
        all.into_iter().filter(|(is_on, _)| *is_on).map(|(_, flag)| flag.to_owned())
    }
}
