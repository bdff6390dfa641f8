//! The system's microphone and loudspeaker, through ALSA's default device, which on a desktop
//! leads to PipeWire or PulseAudio.
//!
//! The library is loaded on first use. Linking to it, as `cpal` does, would need its headers to build, and would
//! keep the program from starting on a server that has no sound.

#![expect(unsafe_code, reason = "calls into libasound")]

use std::ffi::{CStr, c_char, c_int, c_long, c_uint, c_ulong, c_void};
use std::time::{Duration, Instant};
use std::{io, ptr};

use libloading::Library;

use super::{Capture, Playback, missing};
use crate::{BLOCK, Block, Mix, RATE, from_pcm, to_pcm};

const PLAYBACK: c_int = 0;
const CAPTURE: c_int = 1;
const S16_LE: c_int = 2;
const RW_INTERLEAVED: c_int = 3;
const PREPARED: c_int = 2;
/// The device's buffer, in microseconds. ALSA makes four periods of it, each one block long.
const BUFFER: c_uint = 40_000;

type Pcm = *mut c_void;
type Transfer = unsafe extern "C" fn(Pcm, *mut c_void, c_ulong) -> c_long;
type Complain =
    extern "C" fn(*const c_char, c_int, *const c_char, c_int, *const c_char, *mut c_void);

/// Opens the default microphone.
pub fn microphone() -> io::Result<Box<dyn Capture>> {
    Ok(Box::new(DeviceStream::open(CAPTURE, c"snd_pcm_readi")?))
}

/// Opens the default loudspeaker.
pub fn loudspeaker() -> io::Result<Box<dyn Playback>> {
    Ok(Box::new(DeviceStream::open(PLAYBACK, c"snd_pcm_writei")?))
}

impl Capture for DeviceStream {
    fn read(&mut self) -> io::Result<(Duration, Block)> {
        let (asked_at, waiting, mut pcm) = (Instant::now(), self.waiting(), [0; BLOCK]);
        self.transfer(&mut pcm)?;
        Ok((waiting + asked_at.elapsed(), pcm.map(|pcm| from_pcm(i16::from_le(pcm)))))
    }
}

impl Playback for DeviceStream {
    fn write(&mut self, mix: &Mix) -> io::Result<()> {
        self.transfer(&mut interleave(mix))
    }

    fn write_two(&mut self, mixes: &[Mix; 2]) -> io::Result<()> {
        self.transfer(mixes.each_ref().map(interleave).as_flattened_mut())
    }

    fn room_for_two_in(&mut self) -> Option<Duration> {
        // One at a time leaves it 30 ms in hand, and not 20.
        let room = self.room.filter(|_| !self.has_run_dry)?;
        // SAFETY: the stream is open.
        let room = unsafe { room(self.pcm) };
        // An error is for the next write to meet.
        let lacking = u64::try_from(room).map_or(0, |room| (2 * BLOCK as u64).saturating_sub(room));
        Some(Duration::from_secs(lacking) / RATE)
    }
}

fn interleave(mix: &Mix) -> [i16; 2 * BLOCK] {
    std::array::from_fn(|at| to_pcm(mix.stereo[at % 2][at / 2]).to_le())
}

/// An open stream of 16-bit samples: mono from a microphone, and stereo to a loudspeaker.
struct DeviceStream {
    pcm: Pcm,
    direction: c_int,
    has_run_dry: bool,
    transfer: Transfer,
    state: unsafe extern "C" fn(Pcm) -> c_int,
    start: unsafe extern "C" fn(Pcm) -> c_int,
    recover: unsafe extern "C" fn(Pcm, c_int, c_int) -> c_int,
    delay: unsafe extern "C" fn(Pcm, *mut c_long) -> c_int,
    /// A loudspeaker that cannot tell is fed one block at a time.
    room: Option<unsafe extern "C" fn(Pcm) -> c_long>,
    close: unsafe extern "C" fn(Pcm) -> c_int,
}

impl DeviceStream {
    fn open(direction: c_int, transfer: &CStr) -> io::Result<Self> {
        type Open = unsafe extern "C" fn(*mut Pcm, *const c_char, c_int, c_int) -> c_int;
        type Set = unsafe extern "C" fn(Pcm, c_int, c_int, c_uint, c_uint, c_int, c_uint) -> c_int;
        type Hush = unsafe extern "C" fn(Complain) -> *mut c_void;
        extern "C" fn ignore(
            _: *const c_char,
            _: c_int,
            _: *const c_char,
            _: c_int,
            _: *const c_char,
            _: *mut c_void,
        ) {
        }

        // SAFETY: each type is that of the function's declaration in alsa/pcm.h or alsa/error.h.
        // The library is never unloaded, since its plug-ins leave threads and caches behind. `pcm`
        // is used only after it has been opened, and is closed only by `drop`.
        unsafe {
            let library = Library::new("libasound.so.2")
                .map_err(|_| io::Error::other("libasound.so.2 is not installed"))?;
            let library = std::mem::ManuallyDrop::new(library);
            // Or a missing card fills the terminal with ALSA's own diagnostics.
            function::<Hush>(&library, c"snd_lib_error_set_local")?(ignore);
            let open: Open = function(&library, c"snd_pcm_open")?;
            let set: Set = function(&library, c"snd_pcm_set_params")?;
            let transfer = function(&library, transfer)?;
            let state = function(&library, c"snd_pcm_state")?;
            let start = function(&library, c"snd_pcm_start")?;
            let recover = function(&library, c"snd_pcm_recover")?;
            let delay = function(&library, c"snd_pcm_delay")?;
            let room = function(&library, c"snd_pcm_avail").ok();
            let close = function(&library, c"snd_pcm_close")?;
            let mut pcm = ptr::null_mut();
            check(open(&mut pcm, c"default".as_ptr(), direction, 0))?;
            let stream = Self {
                pcm,
                direction,
                has_run_dry: false,
                transfer,
                state,
                start,
                recover,
                delay,
                room,
                close,
            };
            check(set(pcm, S16_LE, RW_INTERLEAVED, stream.channels() as _, RATE, 1, BUFFER))?;
            Ok(stream)
        }
    }

    fn channels(&self) -> usize {
        if self.direction == PLAYBACK { 2 } else { 1 }
    }

    /// How much has been captured and not yet read, at most.
    fn waiting(&mut self) -> Duration {
        let mut samples = 0;
        // SAFETY: the stream is open.
        match unsafe {
            ((self.state)(self.pcm) != PREPARED).then(|| (self.delay)(self.pcm, &mut samples))
        } {
            None | Some(0) => Duration::from_secs(samples.max(0) as u64) / RATE,
            // It has overrun, and the next read starts it afresh.
            _ => Duration::from_micros(BUFFER.into()),
        }
    }

    /// A stream stands still once it has been opened or has recovered. Playback starts by itself when
    /// its buffer is full, but capture only on one read of a whole buffer, and ours are shorter.
    fn start_capture(&mut self) -> io::Result<()> {
        // SAFETY: the stream is open.
        unsafe {
            let stands_still = self.direction == CAPTURE && (self.state)(self.pcm) == PREPARED;
            if stands_still { check((self.start)(self.pcm)) } else { Ok(()) }
        }
    }

    fn transfer(&mut self, mut rest: &mut [i16]) -> io::Result<()> {
        while !rest.is_empty() {
            self.start_capture()?;
            let frames = rest.len() / self.channels();
            // SAFETY: the stream is open, and takes or gives an `i16` for each channel of each frame.
            let moved = unsafe { (self.transfer)(self.pcm, rest.as_mut_ptr().cast(), frames as _) };
            match usize::try_from(moved) {
                Ok(moved) => rest = &mut rest[moved * self.channels()..],
                Err(_) => {
                    self.has_run_dry = true;
                    // SAFETY: the stream is open. This readies it again after an overrun or a sleep.
                    check(unsafe { (self.recover)(self.pcm, moved as c_int, 1) })?
                }
            }
        }
        Ok(())
    }
}

impl Drop for DeviceStream {
    fn drop(&mut self) {
        // SAFETY: the stream is open, and is not used again.
        unsafe { (self.close)(self.pcm) };
    }
}

/// # Safety
///
/// `F` must be the type of the function `name`, and must not outlive `library`.
unsafe fn function<F: Copy>(library: &Library, name: &CStr) -> io::Result<F> {
    // SAFETY: the caller vouches for the type.
    unsafe { library.get::<F>(name) }.map(|symbol| *symbol).map_err(io::Error::other)
}

fn check(status: c_int) -> io::Result<()> {
    match io::Error::from_raw_os_error(-status) {
        _ if status >= 0 => Ok(()),
        error if error.kind() == io::ErrorKind::NotFound => Err(missing()),
        error => Err(error),
    }
}
