//! The wire to a radio's key and squelch: Hamlib's `rigctld`, or the lines of a serial port.

use std::fmt;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};
use serial2::{KeepSettings, SerialPort};

/// A rig on a slow serial link takes some tenths of a second.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub struct Line {
    pub port: Port,
    pub squelch: SquelchSource,
    pub is_inverted: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Port {
    Rigctld(String),
    Serial(PathBuf, KeyPin),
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
    Rigctld(BufReader<TcpStream>),
    Serial(SerialPort, KeyPin),
}

impl Line {
    pub fn connect(&self) -> io::Result<Connection> {
        match &self.port {
            Port::Serial(path, pin) => {
                Ok(Connection::Serial(SerialPort::open(path, KeepSettings)?, *pin))
            }
            Port::Rigctld(address) => {
                let mut stream = Err(io::Error::other("that name has no address"));
                for address in address.to_socket_addrs()? {
                    stream = stream.or_else(|_| TcpStream::connect_timeout(&address, PATIENCE));
                }
                let stream = stream?;
                stream.set_nodelay(true)?;
                stream.set_read_timeout(Some(PATIENCE))?;
                Ok(Connection::Rigctld(BufReader::new(stream)))
            }
        }
    }

    /// None if only the sound can tell.
    pub fn is_squelch_open(&self, connection: &mut Connection) -> io::Result<Option<bool>> {
        let is_on = match (self.squelch, connection) {
            (SquelchSource::Sound, _) => return Ok(None),
            (_, Connection::Rigctld(stream)) => ask(stream, "\\get_dcd", &["0", "1"])? == "1",
            (SquelchSource::Cts, Connection::Serial(port, _)) => port.read_cts()?,
            (SquelchSource::Dsr, Connection::Serial(port, _)) => port.read_dsr()?,
            (_, Connection::Serial(port, _)) => port.read_cd()?,
        };
        Ok(Some(is_on != self.is_inverted))
    }
}

impl Connection {
    /// Fails if the rig has gone. It changes nothing, since somebody may be using its own microphone.
    pub fn check(&mut self) -> io::Result<()> {
        match self {
            Self::Rigctld(stream) => ask(stream, "t", &["0", "1", "2", "3"]).map(drop),
            Self::Serial(port, _) => port.read_cts().map(drop),
        }
    }

    pub fn set_key(&mut self, is_down: bool) -> io::Result<()> {
        match self {
            Self::Rigctld(stream) => {
                ask(stream, if is_down { "T 1" } else { "T 0" }, &["RPRT 0"]).map(drop)
            }
            Self::Serial(port, KeyPin::Rts) => port.set_rts(is_down),
            Self::Serial(port, KeyPin::Dtr) => port.set_dtr(is_down),
        }
    }
}

impl fmt::Display for Port {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Rigctld(address) => write!(f, "rigctld at {address}"),
            Self::Serial(path, _) => write!(f, "{path:?}"),
        }
    }
}

/// Gives the answer, if it is one of the `good` ones.
fn ask(stream: &mut BufReader<TcpStream>, command: &str, good: &[&str]) -> io::Result<String> {
    stream.get_mut().write_all(format!("{command}\n").as_bytes())?;
    let mut answer = String::new();
    match stream.take(80).read_line(&mut answer) {
        Err(error) if crate::host::is_timeout(&error) => {
            Err(io::Error::other("it does not answer"))
        }
        Err(error) => Err(error),
        Ok(0) => Err(io::Error::other("it has hung up")),
        Ok(_) if good.contains(&answer.trim()) => Ok(answer.trim().to_owned()),
        Ok(_) => Err(io::Error::other(format!("it answers {command} with {:?}", answer.trim()))),
    }
}
