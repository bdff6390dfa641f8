//! The standard pipes on Windows. A writer cannot look into its pipe, so a thread does the waiting.

use std::fs::File;
use std::io::{self, Write};
use std::os::windows::io::{AsHandle, AsRawHandle};
use std::path::Path;
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use windows_sys::Win32::System::Pipes::PeekNamedPipe;

use super::OutputState;

/// The bytes that already wait in standard input. Nothing tells how old they are.
#[allow(unsafe_code)]
pub fn leftovers() -> io::Result<(usize, Option<Duration>)> {
    let (input, mut count) = (io::stdin().as_raw_handle(), 0);
    // SAFETY: it writes one number, or nothing if this is no pipe.
    unsafe { PeekNamedPipe(input, null_mut(), 0, null_mut(), &mut count, null_mut()) };
    Ok((count as usize, None))
}

pub fn is_fifo(path: &Path) -> bool {
    path.starts_with(r"\\.\pipe")
}

pub fn is_input_a_file() -> bool {
    winapi_util::file::typ(winapi_util::HandleRef::stdin()).is_ok_and(|it| it.is_disk())
}

pub struct Output {
    unread: Arc<AtomicUsize>,
    writer: JoinHandle<io::Result<()>>,
}

pub struct Inlet {
    unread: Arc<AtomicUsize>,
    queue: mpsc::Sender<Vec<u8>>,
}

impl Output {
    /// Standard output, and the way to write to it.
    pub fn open() -> io::Result<(Self, Inlet)> {
        let mut file = File::from(io::stdout().as_handle().try_clone_to_owned()?);
        let ((queue, waiting), unread) =
            (mpsc::channel::<Vec<u8>>(), Arc::<AtomicUsize>::default());
        let left = unread.clone();
        let writer = thread::Builder::new().spawn(move || {
            waiting.iter().try_for_each(|bytes| {
                file.write_all(&bytes).map(|()| _ = left.fetch_sub(bytes.len(), Ordering::Relaxed))
            })
        })?;
        Ok((Self { unread: unread.clone(), writer }, Inlet { unread, queue }))
    }

    pub fn look(&self) -> io::Result<OutputState> {
        let (unread, is_gone) = (self.unread.load(Ordering::Relaxed), self.writer.is_finished());
        Ok(OutputState { unread, is_full: false, is_gone })
    }
}

impl Write for Inlet {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.unread.fetch_add(bytes.len(), Ordering::Relaxed);
        self.queue.send(bytes.to_vec()).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
