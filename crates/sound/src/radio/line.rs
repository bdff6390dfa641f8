//! The wire to a radio's key and squelch: Hamlib's `rigctld`, or the lines of a serial port.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use serial2::{KeepSettings, SerialPort};
use socket2::SockRef;

/// A rig on a slow serial link takes some tenths of a second.
const PATIENCE: Duration = Duration::from_secs(2);
/// What `rigctld` says of a key: up, down on one of three inputs, or that it cannot be read, as
/// *not implemented* or *not available*.
const KEY_STATES: [&str; 6] = ["0", "1", "2", "3", "RPRT -4", "RPRT -11"];
/// The line by which it describes a key that has one command for each input.
const TWO_INPUTS: &str = "ptt_type=0x5";
/// Bounds on a line of an answer, and on the lines of that description.
const LONGEST_LINE: u64 = 1 << 16;
const MOST_LINES: usize = 1_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Line {
    pub port: Port,
    /// The file that the port's keyer locks while it lives.
    pub lock: std::ffi::OsString,
    pub squelch: SquelchSource,
    pub is_inverted: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Port {
    Rigctld(String, Input),
    Serial(PathBuf, Pins),
}

/// Which sound a rig sends, if its key chooses between two.
#[derive(Clone, Copy, Default, PartialEq, ValueEnum, Serialize, Deserialize)]
pub enum Input {
    /// USB, or the socket at the back
    #[default]
    Data,
    /// The microphone's socket
    Mic,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pins {
    pub key: KeyPin,
    pub is_other_raised: bool,
}

#[derive(Clone, Copy, Default, ValueEnum, Serialize, Deserialize)]
pub enum KeyPin {
    #[default]
    Rts,
    Dtr,
}

#[derive(Clone, Copy, Default, PartialEq, ValueEnum, Serialize, Deserialize)]
pub enum SquelchSource {
    #[default]
    Sound,
    Rig,
    Cts,
    Dcd,
    Dsr,
}

pub enum Connection {
    Rigctld(Rigctld),
    Serial(SerialPort, Pins),
}

pub struct Rigctld {
    stream: BufReader<TcpStream>,
    /// What follows the name of each order. With `--vfo` it must name one, or `rigctld` waits for more.
    vfo: &'static str,
    /// The state of the key that sends.
    down: &'static str,
}

impl Line {
    pub fn connect(&self) -> io::Result<Connection> {
        match &self.port {
            Port::Serial(path, pins) => {
                Ok(Connection::Serial(SerialPort::open(path, KeepSettings)?, *pins))
            }
            Port::Rigctld(address, input) => {
                let mut stream = Err(io::Error::other("that name has no address"));
                for address in address.to_socket_addrs()? {
                    stream = stream.or_else(|_| TcpStream::connect_timeout(&address, PATIENCE));
                }
                let stream = stream?;
                stream.set_nodelay(true)?;
                stream.set_read_timeout(Some(PATIENCE))?;
                // Or the system would go on repeating an order on a connection that we have given up.
                SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
                let mut stream = BufReader::new(stream);
                let vfo = if wants_vfo(&mut stream)? { " currVFO" } else { "" };
                // To a CM108's key, the order for the data input means to let go.
                let is_data = *input == Input::Data && has_two_inputs(&mut stream)?;
                Ok(Connection::Rigctld(Rigctld {
                    stream,
                    vfo,
                    down: if is_data { " 3" } else { " 1" },
                }))
            }
        }
    }

    /// None if only the sound can tell.
    pub fn is_squelch_open(&self, connection: &mut Connection) -> io::Result<Option<bool>> {
        let is_on = match (self.squelch, connection) {
            (SquelchSource::Sound, _) => return Ok(None),
            (_, Connection::Rigctld(rig)) => rig.ask("\\get_dcd", "", &["0", "1"])? == "1",
            (SquelchSource::Cts, Connection::Serial(port, _)) => port.read_cts()?,
            (SquelchSource::Dsr, Connection::Serial(port, _)) => port.read_dsr()?,
            (_, Connection::Serial(port, _)) => port.read_cd()?,
        };
        Ok(Some(is_on != self.is_inverted))
    }
}

impl Connection {
    /// Whether the key is down, unless it is of a kind that cannot be read.
    pub fn key(&mut self) -> io::Result<Option<bool>> {
        let Self::Rigctld(rig) = self else { return Ok(None) };
        Ok(rig.ask("t", "", &KEY_STATES)?.parse().ok().map(|state: u8| state != 0))
    }

    pub fn set_key(&mut self, is_down: bool) -> io::Result<()> {
        match self {
            Self::Rigctld(rig) => {
                rig.ask("T", if is_down { rig.down } else { " 0" }, &["RPRT 0"]).map(drop)
            }
            // Opening a port raises both lines, and many cables key on either.
            Self::Serial(port, Pins { key, is_other_raised }) => {
                let (rts, dtr) = match key {
                    KeyPin::Rts => (is_down, *is_other_raised),
                    KeyPin::Dtr => (*is_other_raised, is_down),
                };
                port.set_rts(rts).and(port.set_dtr(dtr))
            }
        }
    }
}

impl Rigctld {
    /// Gives the answer, if it is one of the `good` ones.
    fn ask(&mut self, name: &str, value: &str, good: &[&str]) -> io::Result<String> {
        let command = format!("{name}{}{value}", self.vfo);
        self.stream.get_mut().write_all(format!("{command}\n").as_bytes())?;
        match answer(&mut self.stream)? {
            answer if good.contains(&&*answer) => Ok(answer),
            answer => Err(io::Error::other(format!("it answers {command} with {answer:.80?}"))),
        }
    }
}

impl fmt::Display for Port {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Rigctld(address, _) => write!(f, "rigctld at {address}"),
            Self::Serial(path, _) => write!(f, "{path:?}"),
        }
    }
}

/// Hamlib 3 puts a word before the digit.
fn wants_vfo(stream: &mut BufReader<TcpStream>) -> io::Result<bool> {
    stream.get_mut().write_all(b"\\chk_vfo\n")?;
    Ok(["1", "CHKVFO 1"].contains(&&*answer(stream)?))
}

/// `rigctld` describes its key only to a client that has asked [`wants_vfo`].
fn has_two_inputs(stream: &mut BufReader<TcpStream>) -> io::Result<bool> {
    stream.get_mut().write_all(b"+\\dump_state\n")?;
    let mut has_two = false;
    for _ in 0..MOST_LINES {
        match answer(stream)? {
            line if line.starts_with("RPRT") => return Ok(has_two),
            line => has_two |= line == TWO_INPUTS,
        }
    }
    Err(io::Error::other("it does not answer as rigctld does"))
}

fn answer(stream: &mut BufReader<TcpStream>) -> io::Result<String> {
    let mut line = String::new();
    match stream.take(LONGEST_LINE).read_line(&mut line) {
        Err(error) if muster_host::is_timeout(&error) => {
            Err(io::Error::other("it does not answer"))
        }
        Err(error) => Err(error),
        Ok(0) => Err(io::Error::other("it has hung up")),
        Ok(_) => Ok(line.trim().to_owned()),
    }
}
