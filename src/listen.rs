//! `muster listen`.

use clap::{Args, value_parser};
use muster_node::Channel;
use muster_session::session::{ControlRequest, Ear, LevelChange, VOLUMES};

use crate::args::HomeArgs;

#[derive(Args)]
pub struct Listen {
    /// A channel on your card
    channel: Channel,
    /// Hear only its urgent presses and alerts
    #[arg(long)]
    mute: bool,
    /// Hear it again
    #[arg(long, conflicts_with = "mute")]
    unmute: bool,
    /// From 10 to 100. Each ten take off 3 dB
    #[arg(long, value_parser = value_parser!(u8).range(i64::from(*VOLUMES.start())..=i64::from(*VOLUMES.end())))]
    volume: Option<u8>,
    /// Where it is heard
    #[arg(long, value_enum)]
    ear: Option<Ear>,
    #[command(flatten)]
    pub common: HomeArgs,
}

impl Listen {
    pub fn request(self) -> ControlRequest {
        let Self { channel, mute, unmute, volume, ear, .. } = self;
        ControlRequest::Listen(
            channel,
            LevelChange { muted: (mute || unmute).then_some(mute), volume, ear },
        )
    }
}
