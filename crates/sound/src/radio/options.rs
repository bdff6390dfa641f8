//! What a person types about a gateway's far side.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use clap::{ArgGroup, Args, ValueEnum, value_parser};

use super::line::{Input, KeyPin, Line, Pins, Port, SquelchSource};

#[derive(Args, Clone)]
#[command(group = ArgGroup::new("far_side").required(true), next_help_heading = "The far side")]
pub struct RadioOptions {
    /// The gateway's home, once that is open.
    #[arg(skip)]
    pub home: PathBuf,
    /// Key the radio through Hamlib's rigctld, which usually listens at localhost:4532
    #[arg(long, value_name = "HOST:PORT", group = "far_side")]
    rigctld: Option<String>,
    /// Where the sound enters a radio that is keyed differently for each input
    #[arg(long, value_enum, default_value_t, conflicts_with_all = ["serial", "rtp"])]
    input: Input,
    /// Key the radio by a line of this serial port
    #[arg(long, value_name = "DEVICE", group = "far_side")]
    serial: Option<PathBuf>,
    /// The line that keys it
    #[arg(long, value_enum, default_value_t, conflicts_with_all = ["rigctld", "rtp"])]
    ptt: KeyPin,
    /// Keep the port's other line raised, for a cable that draws its power there
    #[arg(long, conflicts_with_all = ["rigctld", "rtp"])]
    raise_other_line: bool,
    /// What tells that the radio is receiving: its sound, rigctld, or a line of the serial port
    #[arg(long, value_enum, default_value_t, conflicts_with = "rtp")]
    squelch: SquelchSource,
    /// That signal is off while the radio receives
    #[arg(long, requires = "squelch")]
    invert_squelch: bool,
    /// How long the transmitter, and any repeater, needs before the first word
    #[arg(long, value_name = "MS", default_value_t = 300, conflicts_with = "rtp")]
    #[arg(value_parser = value_parser!(u64).range(..=5_000))]
    pub(super) lead: u64,
    /// The longest transmission, in either direction
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    #[arg(value_parser = value_parser!(u64).range(1..=3_600))]
    pub(super) timeout: u64,
    // Gains that two radio nets hear each other through one channel. Off, because two gateways on one
    // frequency then repeat a message until they time out. Turn it on where each has its own. See
    // journal/gateway.md.
    /// Also air what other radio gateways say. Only if none of them shares this frequency
    #[arg(long)]
    pub patch: bool,
    /// Exchange RTP with this address or multicast group, unencrypted
    #[arg(long, value_name = "IP:PORT", group = "far_side", conflicts_with_all = ["mic", "speaker"])]
    pub(super) rtp: Option<SocketAddr>,
    /// Where RTP is received [default: the port of --rtp]
    #[arg(long, value_name = "IP:PORT", conflicts_with_all = ["rigctld", "serial"])]
    pub(super) rtp_listen: Option<SocketAddr>,
    /// This device's address on the network of the multicast group [default: the system's choice]
    #[arg(long, value_name = "IP", conflicts_with_all = ["rigctld", "serial"])]
    pub(super) rtp_interface: Option<Ipv4Addr>,
    /// How many routers multicast may cross, plus one
    #[arg(long, value_name = "HOPS", default_value_t = 1, conflicts_with_all = ["rigctld", "serial"])]
    pub(super) rtp_ttl: u8,
    /// What is sent. Any of them is understood
    #[arg(long, value_enum, default_value_t, conflicts_with_all = ["rigctld", "serial"])]
    pub(super) codec: Codec,
    /// The payload type that means Opus
    #[arg(long, value_name = "NUMBER", default_value_t = 96, conflicts_with_all = ["rigctld", "serial"])]
    #[arg(value_parser = value_parser!(u8).range(96..=127))]
    pub(super) payload_type: u8,
}

#[derive(Clone, Copy, Default, ValueEnum)]
pub enum Codec {
    #[default]
    Opus,
    /// G.711 µ-law
    Pcmu,
    /// G.711 A-law
    Pcma,
}

impl RadioOptions {
    /// None for RTP.
    pub(super) fn line(&self) -> Option<Line> {
        let pins = Pins { key: self.ptt, is_other_raised: self.raise_other_line };
        let port = self.serial.clone().map(|path| Port::Serial(path, pins));
        let port = self.rigctld.clone().map(|at| Port::Rigctld(at, self.input)).or(port)?;
        let lock =
            self.home.join(format!("keyer-{:08x}", crc32fast::hash(port.to_string().as_bytes())));
        Some(Line {
            port,
            lock: lock.into(),
            squelch: self.squelch,
            is_inverted: self.invert_squelch,
        })
    }

    /// What is surely a slip.
    pub fn problem(&self) -> Option<&'static str> {
        let has_port =
            |address: &str| address.rsplit_once(':').is_some_and(|it| it.1.parse::<u16>().is_ok());
        Some(match (&self.rigctld, self.squelch) {
            (Some(address), _) if !has_port(address) => {
                "--rigctld needs a port, as in localhost:4532"
            }
            (_, SquelchSource::Sound) if self.invert_squelch => "the sound cannot be inverted",
            (None, SquelchSource::Rig) => "--squelch rig needs --rigctld",
            (Some(_), SquelchSource::Cts | SquelchSource::Dcd | SquelchSource::Dsr) => {
                "that squelch is a line of --serial: with --rigctld, use --squelch rig"
            }
            _ => return None,
        })
    }
}
