//! The census of real peers. Each life writes a line for each tenth of a second, beside its record.

use std::fs::{self, File};
use std::io::{self, Write as _};
use std::path::{Path, PathBuf};
use std::time::Duration;

use muster_node::{Action, Time, Work, count};
use nix::time::{ClockId, clock_gettime};

use crate::census::{Memory, Taker, Tenths, count_action};

const ENDING: &str = "counts";

/// Counts what this thread's peer does.
pub(super) struct PeerCensus {
    taker: Taker,
    memory: Memory,
    file: File,
    /// The process's time on a processor, up to the last line.
    computed: Duration,
}

impl PeerCensus {
    pub fn begin(now: Time, record: &Path) -> io::Result<Self> {
        let file = File::create(record.with_added_extension(ENDING))?;
        let (memory, computed) = Default::default();
        Work::take_done();
        Ok(Self { taker: Taker::begin(now), memory, file, computed })
    }

    pub fn count(&mut self, now: Time, action: &Action) {
        if self.taker.is_due(now) {
            self.write_line(now).expect("the lab's disk has room");
        }
        count_action(action);
    }

    fn write_line(&mut self, now: Time) -> io::Result<()> {
        Work::take_done().into_iter().for_each(|done| _ = self.memory.count(done));
        let computed = clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID)?.into();
        let before = std::mem::replace(&mut self.computed, computed);
        count("CPU, µs", (computed - before).as_micros() as u64);
        let line = serde_json::to_string(&self.taker.take(now))? + "\n";
        self.file.write_all(line.as_bytes())
    }
}

/// The lines in these folders of records. A kill may have cut a life's last one short.
pub(super) fn read(folders: &[PathBuf]) -> io::Result<Tenths> {
    let mut tenths = Tenths::default();
    for folder in folders {
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == ENDING) {
                let bytes = fs::read(path)?;
                let lines = serde_json::Deserializer::from_slice(&bytes).into_iter();
                lines.map_while(Result::ok).for_each(|line| tenths.add(line));
            }
        }
    }
    Ok(tenths)
}
