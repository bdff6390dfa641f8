//! `muster demo`: one scenario with real processes, narrated from the director's log and from what
//! the peers themselves report.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use muster_node::{Ending, Phase, Time};

use crate::check::check;
use crate::director::Stage;
use crate::orders::{Dispatch, Lineup, News};
use crate::record::{Applied, Deed, Log, PeerIndex};
use crate::run::records::{self, RECORDS};
use crate::run::{self, Places, Sight, Watcher};
use crate::say::say;
use crate::scenario::{Peers, Scenario};

const STORY: &str = include_str!("demo/story.toml");
/// How long the call talks on before the expelled peer's keys are tried.
const TRIAL_AFTER: Duration = Duration::from_secs(2);
/// Those who find themselves cut off within this time of the first are named together.
const CUT_OFF_WITHIN: Duration = Duration::from_secs(1);

/// Plays the story in a temporary folder, and returns the exit status.
pub fn play() -> Result<u8> {
    let scenario = Scenario::parse(STORY, None)?;
    let folder = tempfile::Builder::new().prefix("muster-demo-").tempdir();
    let folder = folder.context("cannot make a temporary folder")?;
    let network = scenario.network;
    say!(
        "{} Muster processes on this machine, and no server. Each link delays packets by {} to {} \
         ms\nand loses {}% of them. Every view, or list of members, is voted on and has its own key.\n",
        scenario.peers,
        network.delay.as_millis(),
        (network.delay + network.jitter).as_millis(),
        100.0 * network.loss,
    );
    let mut narrator =
        Storyteller { records: folder.path().join(RECORDS), ..Storyteller::default() };
    let report = run::play(scenario, None, folder.path(), &Places::default(), &mut narrator)?;
    let report = report.expect("the only host is the first");
    say!("\n{report}");
    Ok(report.exit_status())
}

#[derive(Default)]
struct Storyteller {
    records: PathBuf,
    /// The lines of the start, before the clock runs, are at zero.
    started: Option<Time>,
    lineup: Option<Lineup>,
    refused: BTreeSet<PeerIndex>,
    cut_off: BTreeSet<PeerIndex>,
    name_cut_off_at: Option<Time>,
    trial: Option<(Time, PeerIndex)>,
}

impl Watcher for Storyteller {
    fn see(&mut self, now: Time, log: &Log, sight: Sight) {
        match sight {
            Sight::Stage(Stage::Playing) => self.started = Some(now),
            Sight::Stage(Stage::Finished) => {
                self.headline(now, "The call is over. The checker reads every peer's record.");
            }
            Sight::Steps(steps) => self.tell_steps(now, steps),
            Sight::Notice(peer, Dispatch::Call(_, news)) => self.tell_news(now, log, peer, news),
            Sight::Time => {
                if self.name_cut_off_at.take_if(|due| *due <= now).is_some() {
                    let peers = named(std::mem::take(&mut self.cut_off));
                    self.detail(now, &format!("cut off from a majority, and talking on: {peers}"));
                }
                if let Some((_, peer)) = self.trial.take_if(|(due, _)| *due <= now) {
                    self.tell_trial(now, log, peer);
                }
            }
            _ => {}
        }
    }
}

impl Storyteller {
    fn tell_steps(&mut self, now: Time, steps: &[Applied]) {
        let set = |side: &Vec<PeerIndex>| Peers::from_iter(side.iter().copied());
        let line = match (&steps[0].deed, &steps[steps.len() - 1].deed) {
            (Deed::Found(peer, _), _) => format!("Peer {peer} starts a call."),
            (Deed::Join(peer, _), _) if steps.len() == 1 => format!("Peer {peer} asks to join."),
            (Deed::Join(first, _), Deed::Join(last, _)) => {
                format!("A storm: peers {first}-{last} all ask to join at once.")
            }
            (Deed::Expel(peer, ..), _) => format!("The members vote on expelling peer {peer}."),
            (Deed::Kill(peer), _) => {
                format!(
                    "The leader, peer {peer}, is killed with only half the call told of the view."
                )
            }
            (Deed::Split { sides, .. }, _) => {
                format!("The network splits: {} cannot reach {}.", set(&sides[0]), set(&sides[1]))
            }
            (Deed::Heal, _) => "The network heals. Nobody is told.".to_owned(),
            _ => return,
        };
        self.headline(now, &line);
    }

    fn tell_news(&mut self, now: Time, log: &Log, peer: PeerIndex, news: &News) {
        match news {
            News::Committed(lineup) => self.tell_view(now, log, lineup),
            News::Refused(_) if self.refused.insert(peer) => {
                self.detail(now, &format!("peer {peer} is refused, and keeps asking"));
            }
            News::Phase(_, Phase::CutOff) => {
                self.cut_off.insert(peer);
                self.name_cut_off_at.get_or_insert(now + CUT_OFF_WITHIN);
            }
            News::Ended(Ending::Expelled) if self.refused.insert(peer) => {
                self.detail(
                    now,
                    &format!("peer {peer} is out, but keeps its keys and tries to return"),
                );
            }
            _ => {}
        }
    }

    fn tell_view(&mut self, now: Time, log: &Log, new: &Lineup) {
        if self.lineup.as_ref().is_some_and(|old| old.number >= new.number) {
            return;
        }
        let mut line = format!("view {} seats {}", new.number, new.seats.len());
        if let Some(old) = self.lineup.replace(new.clone()) {
            let only_in = |a: &Lineup, b: &Lineup| -> BTreeSet<_> {
                a.seats.iter().copied().filter(|peer| !b.seats.contains(peer)).collect()
            };
            let barred = |peer: &PeerIndex| new.barred.contains(&log.devices[*peer]);
            let (expelled, dropped): (BTreeSet<_>, _) =
                only_in(&old, new).into_iter().partition(barred);
            self.trial = expelled.first().map(|&peer| (now + TRIAL_AFTER, peer)).or(self.trial);
            let changes =
                [("admits", only_in(new, &old)), ("expels", expelled), ("drops", dropped)];
            for (verb, peers) in changes.into_iter().filter(|(_, peers)| !peers.is_empty()) {
                line += &format!(", {verb} {}", named(peers));
            }
            if new.leader != old.leader {
                line += &format!(", makes peer {} the leader", new.leader);
            }
        }
        self.detail(now, &line);
    }

    /// Runs the checker on the records so far, for its trial of the expelled peer's secrets.
    fn tell_trial(&self, now: Time, log: &Log, peer: PeerIndex) {
        let Ok(records) = records::read(std::slice::from_ref(&self.records)) else { return };
        let so_far = Log { ended: now, finished: now, ..log.clone() };
        let checked = check(&so_far, &records.into_values().collect::<Vec<_>>()).checked;
        let line = format!(
            "every key that peer {peer} ever held is tried on frames sent since: {} tries, {} decrypted",
            checked.decrypt_attempts_by_expelled, checked.decrypted_by_outsiders
        );
        self.detail(now, &line);
    }

    fn headline(&self, now: Time, line: &str) {
        say!("{:6.2} s  {line}", (now - self.started.unwrap_or(now)).as_secs_f64());
    }

    fn detail(&self, now: Time, line: &str) {
        self.headline(now, &format!("  {line}"));
    }
}

fn named(peers: BTreeSet<PeerIndex>) -> String {
    let plural = if peers.len() == 1 { "" } else { "s" };
    format!("peer{plural} {}", Peers::from_iter(peers))
}
