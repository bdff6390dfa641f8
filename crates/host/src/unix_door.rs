//! A door that is a Unix socket. The folder around it keeps other users out.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

use socket2::Socket;

use super::Door;

pub fn open(path: &Path) -> io::Result<UnixListener> {
    at_socket(path, UnixListener::bind)
}

pub fn enter(path: &Path, patience: Duration) -> io::Result<Socket> {
    let stream = at_socket(path, UnixStream::connect)?;
    stream.set_read_timeout(Some(patience))?;
    Ok(stream.into())
}

impl Door for UnixListener {
    fn accept(&self) -> io::Result<Socket> {
        Ok(self.accept()?.0.into())
    }

    fn admit(&self, _caller: &Socket) -> io::Result<()> {
        Ok(())
    }
}

/// A socket's path holds about 100 bytes, so Linux names a deep folder through its descriptor.
fn at_socket<T>(path: &Path, open: impl Fn(PathBuf) -> io::Result<T>) -> io::Result<T> {
    let is_deep = cfg!(target_os = "linux") && SocketAddr::from_pathname(path).is_err();
    match path.parent().zip(path.file_name()).filter(|_| is_deep) {
        Some((folder, name)) => {
            let folder = File::open(folder)?;
            open(Path::new("/proc/self/fd").join(folder.as_raw_fd().to_string()).join(name))
        }
        None => open(path.to_owned()),
    }
}
