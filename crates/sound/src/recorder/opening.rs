//! The first frames of a transmission. Its file proper waits for earlier frames, a full page and the
//! speaker's card. Until then they stand in its place as a whole file, so that a crash leaves them.

use std::path::{Path, PathBuf};
use std::{fs, io};

use muster_node::{Frame, Time};

use super::{OpenFile, Queue};

#[derive(Default)]
pub struct Opening {
    frames: Vec<(Time, Frame)>,
    /// The file of those, if the disk has yet to take it.
    unwritten: Option<Vec<u8>>,
    /// Where the last one was put.
    path: Option<PathBuf>,
}

impl Opening {
    /// Copies the frames of `queue` that are new.
    pub fn follow(&mut self, queue: &Queue) {
        let new = queue.count - self.frames.len();
        if new > 0 {
            self.frames.extend_from_slice(&queue.frames[queue.frames.len() - new..]);
            let mut reel = super::label::reel(&queue.label);
            self.frames.iter().for_each(|(arrived, frame)| reel.add(*arrived, frame.clone()));
            self.unwritten = Some(reel.finish());
        }
    }

    pub fn write(&mut self, path: &Path, now: Time) -> io::Result<()> {
        let is_ours = self.move_to(path)?;
        if let Some(bytes) = &self.unwritten {
            OpenFile::put(path, is_ours, bytes, now)?;
            (self.unwritten, self.path) = (None, Some(path.to_owned()));
        }
        Ok(())
    }

    /// Follows a change of the label. Says whether a file at `path` is its own.
    pub fn move_to(&mut self, path: &Path) -> io::Result<bool> {
        if let Some(old) = self.path.as_mut().filter(|old| *old != path && old.exists()) {
            fs::rename(&old, path)?;
            *old = path.to_owned();
        }
        Ok(self.path.as_deref() == Some(path))
    }
}

#[cfg(test)]
mod tests {
    use muster_node::now;

    use super::*;

    #[test]
    fn a_first_moment_is_still_ours_after_its_disk_has_been_away() {
        let top = tempfile::tempdir().unwrap();
        let [stick, away] = ["stick", "away"].map(|it| top.path().join(it));
        let path = stick.join("talk.opus");
        let mut opening = Opening { unwritten: Some(b"OggS".to_vec()), ..Opening::default() };
        opening.write(&path, now()).unwrap();
        fs::rename(&stick, &away).unwrap();
        opening.move_to(&path).unwrap();
        fs::rename(&away, &stick).unwrap();
        assert!(opening.move_to(&path).unwrap());
    }
}
