//! What outlasts its file: urgent presses, alerts, texts and expulsions, with all that it takes to read and verify them.
//!
//! Each kind has room of its own, in which only newer ones of that kind push out the oldest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use data_encoding::BASE64;
use muster_node::BranchId;
use muster_session::names::tag;

use super::chain::Auditor;
use super::story::{Happening, Row, Stories, tell};
use super::{LogEntry, LogLine, NOWHERE, Speaker, files};

/// The bytes that each kind may take.
const EXPULSIONS: usize = 8 << 20;
const PRESSES: usize = 4 << 20;
const ALERTS: usize = 4 << 20;
const TEXTS: usize = 16 << 20;
const COUNTS: usize = 6 << 20;
const DEEDS: usize = 4 << 20;
/// A count can name 20 KB of teams. Only the newest keep more than their first letters, which have the totals.
const WHOLE_COUNTS: usize = 100;
const SHORT_COUNT: usize = 160;
/// The cards of those who have left a call that goes on. They can still be expelled from it.
const ABSENTEES: usize = 1 << 20;

/// A line's place in the log, whether it is the line itself and not its spare, and the call that it is for.
type Place<'a> = (usize, bool, &'a str);
type Excerpt<'a> = BTreeMap<Place<'a>, LogEntry>;

/// The lines that are to stand for the first `doomed` of the whole log's `lines`. The calls that the peer
/// has `held` since an earlier life may have no later line yet.
pub fn distil(lines: &[LogLine], doomed: usize, held: &[BranchId]) -> Vec<LogLine> {
    let stories = tell(lines, false);
    let log = Index::new(lines, &stories);
    let mut rows = Vec::from_iter(stories.values().flat_map(|story| &story.rows));
    rows.sort_by_key(|row| Reverse(row.line));
    let of = |event| rows.iter().filter(move |row| row.event == event);
    let is_held = |call: &str| held.iter().any(|it| it.to_string() == call);
    let going_on =
        log.links.iter().filter(|(call, links)| links.last() >= Some(&doomed) || is_held(call));
    let absentees = going_on.filter_map(|(call, _)| {
        Some(log.papers(call, stories.get(*call)?.unbarred.iter().map(ToString::to_string)))
    });

    let mut kept = Selection { lines, doomed, chosen: BTreeMap::new() };
    kept.fill(EXPULSIONS, of(Happening::Expelled).map(|row| log.expulsion(row)));
    let presses = of(Happening::Urgent).filter(|row| row.line < doomed);
    kept.fill(PRESSES, presses.map(|row| log.press(row)));
    let alerts = of(Happening::Alert).filter(|row| row.line < doomed);
    kept.fill_with_proofs(ALERTS, alerts.map(|row| log.press(row)));
    // Of an order's counts, the last stands for all.
    let mut counted = std::collections::BTreeSet::new();
    let counts = of(Happening::OrderCount).filter(|row| counted.insert(&row.note.id));
    let counts = counts.filter(|row| row.line < doomed).enumerate().map(|(age, row)| {
        let (place, mut count) = log.copy(row.line, &row.call);
        if let LogEntry::OrderCount { line } = &mut count
            && age >= WHOLE_COUNTS
            && let Some((end, _)) = line.text.char_indices().nth(SHORT_COUNT)
        {
            line.text.replace_range(end.., "…");
        }
        Excerpt::from([(place, count)])
    });
    kept.fill(COUNTS, counts);
    let orders = of(Happening::Order).filter(|row| row.line < doomed);
    kept.fill_with_proofs(ALERTS, orders.map(|row| Excerpt::from([log.copy(row.line, &row.call)])));
    let texts = of(Happening::Text).filter(|row| row.line < doomed);
    kept.fill_with_proofs(TEXTS, texts.map(|row| log.press(row)));
    let deeds = of(Happening::Plan).filter(|row| row.line < doomed);
    kept.fill(DEEDS, deeds.map(|row| Excerpt::from([log.copy(row.line, &row.call)])));
    kept.fill(ABSENTEES, absentees);
    // What was lost may have been any of those. The last loss stands for all before it.
    let (loss, nowhere) = (of(Happening::Lost).find(|row| row.line < doomed), NOWHERE.to_string());
    let loss = loss.map(|row| Excerpt::from([((row.line, true, &*nowhere), LogEntry::Lost)]));
    kept.fill(0, loss.into_iter());
    kept.chosen.into_values().collect()
}

/// What [`distil`] needs of the `lines` of a file that stays: its papers, its expulsions, and where each
/// call begins and ends in it. So a turnover has one such file in memory at a time, and not the whole log.
pub fn outline(lines: &[LogLine]) -> Vec<LogLine> {
    let stories = tell(lines, false);
    let log = Index::new(lines, &stories);
    let rows = stories.values().flat_map(|story| &story.rows);
    let expulsions =
        rows.filter(|row| row.event == Happening::Expelled).map(|it| log.expulsion(it));
    let ends = log.links.iter().flat_map(|(call, links)| {
        [links.first(), links.last()].into_iter().flatten().map(|at| log.view(call, *at))
    });
    let papers = lines.iter().enumerate().filter(|(_, line)| line.entry.is_paper());
    let papers = papers.map(|(at, line)| log.copy(at, &line.call)).collect();
    let mut kept = Selection { lines, doomed: lines.len(), chosen: BTreeMap::new() };
    kept.fill(usize::MAX, expulsions.chain(ends).chain([papers]));
    kept.chosen.into_values().collect()
}

struct Selection<'a> {
    lines: &'a [LogLine],
    doomed: usize,
    chosen: BTreeMap<Place<'a>, LogLine>,
}

impl<'a> Selection<'a> {
    /// The same, and then gives the newest of them their proofs, in the room that is left. A proof
    /// names every reader, and must not push out the texts of others.
    fn fill_with_proofs(&mut self, room: usize, excerpts: impl Iterator<Item = Excerpt<'a>>) {
        let mut places = Vec::new();
        let mut left = self.fill(room, excerpts.inspect(|it| places.extend(it.keys().copied())));
        for place @ (at, ..) in places {
            if let Some(signed) = self.lines[at].entry.proof()
                && let Some(
                    LogEntry::Text { proof, .. }
                    | LogEntry::Alert { proof, .. }
                    | LogEntry::Order { proof, .. },
                ) = self.chosen.get_mut(&place).map(|it| &mut it.entry)
            {
                let length = r#","proof":"""#.len() + signed.len();
                let Some(rest) = left.checked_sub(length) else { return };
                (left, *proof) = (rest, Some(signed.clone()));
            }
        }
    }

    /// Takes whole excerpts until they have used up `room`. Gives what is left of it.
    fn fill(&mut self, room: usize, excerpts: impl Iterator<Item = Excerpt<'a>>) -> usize {
        let mut used = 0;
        for excerpt in excerpts {
            for (place @ (at, _, call), entry) in excerpt {
                if at < self.doomed && !self.chosen.contains_key(&place) {
                    let line = LogLine { call: call.to_owned(), entry, ..self.lines[at] };
                    used += files::stored(&line).len();
                    self.chosen.insert(place, line);
                }
            }
            if used >= room {
                break;
            }
        }
        room.saturating_sub(used)
    }
}

struct Index<'a> {
    lines: &'a [LogLine],
    stories: &'a Stories,
    /// The places of each call's links.
    links: BTreeMap<&'a str, Vec<usize>>,
    /// Those of the cards and notices of each device, by call.
    papers: BTreeMap<String, BTreeMap<&'a str, Vec<usize>>>,
    /// That of each call's last one, which says whose cards count there.
    last_papers: BTreeMap<&'a str, usize>,
}

impl<'a> Index<'a> {
    fn new(lines: &'a [LogLine], stories: &'a Stories) -> Self {
        let (links, papers, last_papers) = Default::default();
        let mut index = Self { lines, stories, links, papers, last_papers };
        for (at, LogLine { call, entry, .. }) in lines.iter().enumerate() {
            let device = match entry {
                LogEntry::Card { credential } => credential.device.to_string(),
                LogEntry::Revoked { notice } => notice.device.to_string(),
                LogEntry::Guest { device } | LogEntry::Out { device, .. } => device.clone(),
                LogEntry::Link { .. } => {
                    index.links.entry(call).or_default().push(at);
                    continue;
                }
                _ => continue,
            };
            index.papers.entry(device).or_default().entry(call).or_default().push(at);
            if !matches!(entry, LogEntry::Guest { .. } | LogEntry::Out { .. }) {
                index.last_papers.insert(call, at);
            }
        }
        index
    }

    /// The line names its speaker, since a view of a large call is fifty times as long.
    fn press(&self, row: &'a Row) -> Excerpt<'a> {
        let device = row.device.clone().unwrap_or_default();
        let label = row.name.as_deref().unwrap_or_default();
        let untagged = label.strip_suffix(&tag("", &device));
        let line = &self.lines[row.line].entry;
        let signed = line.speaker().filter(|_| line.proof().is_some()).map(|it| it.1.name.clone());
        let names =
            signed.or(untagged.unwrap_or(label).parse().ok()).zip(row.call_name.parse().ok());
        let speaker = names.map(|(name, call_name)| Speaker {
            name,
            call_name,
            tagged: untagged.is_some(),
            guest: row.mark == Some("guest"),
        });
        let mut excerpt = self.subject(row);
        let (note, by, position) = (row.note.clone(), row.by.clone(), row.position);
        let entry = match (row.state, row.text.clone()) {
            (Some(state), text) => {
                LogEntry::Alert { device, state, note, by, position, text, speaker, proof: None }
            }
            (_, Some(text)) => LogEntry::Text { device, text, note, speaker, proof: None },
            _ => LogEntry::Urgent {
                device,
                late: row.late,
                alert: note.id,
                frames: row.frames,
                speaker,
            },
        };
        excerpt.insert((row.line, true, &row.call), entry);
        excerpt
    }

    fn expulsion(&self, row: &'a Row) -> Excerpt<'a> {
        let views = row.parent.iter().chain([&row.call]).flat_map(|call| self.view(call, row.line));
        views.chain(self.subject(row)).collect()
    }

    /// The links that lead to a call's view as of line `until`, and the papers of those seated on the way.
    fn view(&self, call: &'a str, until: usize) -> Excerpt<'a> {
        let decode = |link: &str| BASE64.decode(link.as_bytes()).unwrap_or_default();
        let links = self.links.get(call).map_or(&[][..], Vec::as_slice);
        let mut excerpt = Excerpt::new();
        for &at in links[..links.partition_point(|at| *at <= until)].iter().rev() {
            let LogLine { entry: LogEntry::Link { link, spare, late }, version, .. } =
                &self.lines[at]
            else {
                continue;
            };
            let bare =
                |link: &String, late| LogEntry::Link { link: link.clone(), spare: None, late };
            excerpt.insert((at, true, call), bare(link, *late));
            excerpt.extend(spare.iter().map(|spare| ((at, false, call), bare(spare, true))));
            if spare.is_some() || Auditor::default().follow(*version, &decode(link), false).is_ok()
            {
                break;
            }
        }
        let (mut auditor, mut seated) = (Auditor::default(), BTreeSet::new());
        for ((at, ..), entry) in &excerpt {
            if let LogEntry::Link { link, .. } = entry
                && let Ok(view) = auditor.follow(self.lines[*at].version, &decode(link), false)
            {
                seated.extend(view.seats.iter().map(|(device, _)| device.to_string()));
            }
        }
        excerpt.extend(self.papers(call, seated));
        excerpt
    }

    /// The papers of whom a row is about. A card that was shown only in a related call goes to the row's.
    fn subject(&self, row: &'a Row) -> Excerpt<'a> {
        let mut excerpt = self.papers(&row.call, row.device.clone());
        let shown = row.device.as_ref().and_then(|device| self.papers.get(device));
        let elsewhere =
            shown.filter(|it| row.mark == Some("verified") && !it.contains_key(&*row.call));
        let ours = self.stories[&row.call].papers.organisation;
        let is_card = |at: &&usize| matches!(&self.lines[**at].entry, LogEntry::Card { credential: it } if Some(it.organisation) == ours);
        let card = elsewhere.into_iter().flat_map(BTreeMap::values).flatten().filter(is_card).min();
        excerpt.extend(card.map(|at| self.copy(*at, &row.call)));
        excerpt
    }

    /// Every file repeats them. A notice marks what follows its first copy, so the first of each is taken.
    fn papers(&self, call: &'a str, devices: impl IntoIterator<Item = String>) -> Excerpt<'a> {
        let shown = devices.into_iter().filter_map(|device| self.papers.get(&device)?.get(call));
        let mut seen = BTreeSet::new();
        let first = shown.flatten().filter(|at| seen.insert(files::text(&self.lines[**at].entry)));
        first.chain(self.last_papers.get(call)).map(|at| self.copy(*at, call)).collect()
    }

    fn copy(&self, at: usize, call: &'a str) -> (Place<'a>, LogEntry) {
        ((at, true, call), self.lines[at].entry.clone())
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::{Path, PathBuf};

    use super::*;

    #[test]
    fn a_thousand_long_counts_keep_their_totals() {
        let count = |id: u32| {
            let line = serde_json::json!({
                "time": "2027-01-08T06:00:00Z", "call": "ff".repeat(16), "entry": "order_count",
                "device": "01", "callsign": "A1", "speaker": {"name": "Ann", "call_name": "Orders"},
                "to": [], "id": id.to_string(), "text": format!("{id} of 6000. {}", "x".repeat(20_000)),
            });
            serde_json::from_value::<LogLine>(line).unwrap()
        };
        let kept = distil(&Vec::from_iter((0..1_000).map(count)), 1_000, &[]);
        let [first, last] = [0, 999].map(|at| files::text(&kept[at]));
        assert!(first.contains("0 of 6000.") && last.len() > 20_000);
    }

    fn homes(folder: &Path) -> Vec<PathBuf> {
        let within = fs::read_dir(folder).into_iter().flatten();
        let deeper = within.flat_map(|entry| homes(&entry.unwrap().path()));
        deeper.chain(folder.join("log").is_dir().then(|| folder.to_owned())).collect()
    }

    fn alarms(lines: &[LogLine]) -> Vec<String> {
        let stories = tell(lines, true);
        stories.values().for_each(|story| assert_eq!(story.flaw, None));
        let rows = stories.values().flat_map(|story| &story.rows);
        let rows = rows.filter(|row| matches!(row.event, Happening::Expelled | Happening::Urgent));
        rows.map(files::text).collect()
    }

    #[test]
    fn what_is_kept_of_the_logs_of_earlier_releases_reads_the_same_and_verifies() {
        let mut versions = BTreeSet::new();
        for home in homes(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/saved")) {
            let lines = files::Reading::of_home(&home).unwrap().lines;
            let kept = distil(&lines, lines.len(), &[]);
            assert_eq!(alarms(&kept), alarms(&lines), "{home:?}");
            assert_eq!(
                files::text(&distil(&kept, kept.len(), &[])),
                files::text(&kept),
                "{home:?}"
            );
            versions.extend(kept.iter().map(|line| line.version));
        }
        assert!(versions.is_superset(&[1, 2].into()), "{versions:?}");
    }
}
