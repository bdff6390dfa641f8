//! Those who read the reports. None of them can hold up audio.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Deref;
use std::sync::mpsc::{self, Receiver, SyncSender, TrySendError};
use std::sync::{Arc, Weak};
use std::time::Duration;

use muster_node::{Awaited, BranchId, CallId, DeviceId, Time};

use super::saving::{Reply, Then};
use crate::failure::{Failure, Reason};
use crate::report::{HowEnded, Report};

/// Reports that may wait for one slow reader.
const BACKLOG: usize = 1_024;
/// How much news the screens show, and for how long.
const MAX_NEWS: usize = 3;
const NEWS_LIFE: Duration = Duration::from_secs(15);

/// The readers who follow everything, and the commands that wait for one thing.
#[derive(Default)]
pub struct Readers {
    followers: Vec<Subscriber>,
    waiters: Vec<Waiter>,
    /// Waiters that have had their answer, and are let go once it is known whether the peer stays.
    answered: Vec<Subscriber>,
    /// The commands that wait for the disk.
    pub(super) replies: Vec<Reply>,
    /// For the screens, which may open only after it has happened. The next review dates each.
    news: VecDeque<(Option<Time>, Arc<Report>)>,
}

/// A command that has not finished.
pub struct Waiter {
    pub call: CallId,
    pub until: Until,
    pub sink: Subscriber,
}

/// What finishes a command.
#[derive(Clone, Copy, PartialEq)]
pub enum Until {
    Seated,
    /// A new ticket, by this time.
    Ticket(Time),
    /// A tally about this device that includes our answer, by this time.
    /// One with a lower number than this has just been withdrawn.
    Counted((DeviceId, u32), Time),
    /// The call has let this device in, by this time.
    LetIn(DeviceId, Time),
    /// The peer is in another call, by this time.
    Moved(Time),
    /// The same, once the disk has shown by this time that it could save one.
    Tried(Time),
    /// The microphone is closed. A `talk` with a limit does not keep it open beyond that time.
    Muted(Option<Time>),
    /// The message with this number has gone out.
    Said(u64),
    Ended,
}

/// The way to one reader. Dropping it tells the reader that nothing more will come.
#[derive(Clone)]
pub struct Subscriber {
    reports: SyncSender<Arc<Report>>,
    missed: u64,
    /// A channel tells that its reader has gone only by refusing a report, and there may be none.
    reader: Weak<()>,
    /// Tells whether the command that reads has ended, if one reads.
    client: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

/// The reader's end.
pub struct Subscription {
    reports: Receiver<Arc<Report>>,
    _alive: Arc<()>,
}

impl Deref for Subscription {
    type Target = Receiver<Arc<Report>>;

    fn deref(&self) -> &Self::Target {
        &self.reports
    }
}

impl Readers {
    pub fn follow(&mut self, sink: Subscriber) {
        self.followers.retain(Subscriber::is_read);
        self.followers.push(sink);
    }

    pub fn wait(&mut self, waiter: Waiter) {
        // A `talk` that has gone stays until its microphone is closed, and a `regroup` until the disk is tried.
        self.waiters.retain(|it| {
            matches!(it.until, Until::Muted(_) | Until::Tried(_)) || it.sink.is_read()
        });
        self.waiters.push(waiter);
    }

    /// The next review answers it, or a later one.
    pub(super) fn reply(&mut self, reply: Reply) {
        self.replies.push(reply);
    }

    pub fn awaits_ticket(&self, branch_id: BranchId) -> bool {
        self.waiters
            .iter()
            .any(|it| it.call == branch_id.call_id() && matches!(it.until, Until::Ticket(_)))
    }

    /// Whether a command waits for something that takes looking for. A seat is announced, and on a
    /// channel may take hours. So may a message.
    pub fn is_waiting(&self) -> bool {
        self.waiters.iter().any(|waiter| !matches!(waiter.until, Until::Seated | Until::Said(_)))
    }

    /// The command or screen that waits for this, unless it has gone.
    pub fn waiter(&mut self, until: Until) -> Option<&mut Waiter> {
        let is_there = |it: &Waiter| it.sink.is_read() && !it.sink.is_abandoned();
        self.waiters.iter_mut().find(|it| it.until == until && is_there(it))
    }

    /// The calls in which a command waits for this.
    pub fn awaited(&self, until: Until) -> Vec<CallId> {
        self.waiters.iter().filter(|waiter| waiter.until == until).map(|w| w.call).collect()
    }

    /// For each call in which a `talk` waits: the limits of those that have not been stopped.
    pub fn talks(&self) -> BTreeMap<CallId, Vec<Option<Time>>> {
        let mut talks = BTreeMap::<_, Vec<_>>::new();
        for Waiter { call, until, sink } in &self.waiters {
            if let Until::Muted(limit) = *until {
                talks.entry(*call).or_default().extend((!sink.is_abandoned()).then_some(limit));
            }
        }
        talks
    }

    /// Whether any report would be read. That of a large call takes long to make.
    pub fn is_read(&self) -> bool {
        self.followers.iter().any(Subscriber::is_read) || !self.waiters.is_empty()
    }

    /// Tells the followers.
    pub fn announce(&mut self, report: impl Into<Arc<Report>>) {
        let report = report.into();
        self.news.retain(|(_, old)| !outdates(&report, old));
        if is_news(&report) {
            self.news.push_front((None, report.clone()));
            self.news.truncate(MAX_NEWS);
        }
        self.followers.retain_mut(|sink| sink.send(report.clone()));
    }

    /// The person tries another way into a call, so word of a join that failed would be taken for this one's.
    pub fn forget_failed_joins(&mut self) {
        let is_one = |it: &Report| matches!(it, Report::Ended { how: HowEnded::Refused, call_name, .. } if call_name.is_empty());
        self.news.retain(|(_, old)| !is_one(old));
    }

    /// The latest reports of things that a call's state does not show.
    pub fn news(&self, now: Time) -> Vec<Arc<Report>> {
        let fresh = self.news.iter().filter(|(at, _)| at.is_none_or(|at| now < at + NEWS_LIFE));
        fresh.map(|(_, report)| report.clone()).collect()
    }

    /// Tells the followers, and the commands that wait for this news of `branch_id`.
    pub fn tell(&mut self, branch_id: BranchId, report: Report) {
        let report = Arc::new(report);
        self.announce(report.clone());
        self.answer(branch_id, report);
    }

    /// Tells only those commands.
    pub fn answer(&mut self, branch_id: BranchId, report: Arc<Report>) {
        let finished = self.waiters.extract_if(.., |waiter| {
            let finishes = match (waiter.until, &*report) {
                _ if waiter.call != branch_id.call_id() => return false,
                (_, Report::Refused { .. }) | (Until::Muted(_), Report::Held { .. }) => false,
                (Until::Ended, Report::Unsent { .. }) => false,
                (Until::Counted((subject, first), _), Report::Poll(poll))
                    if poll.mine.is_some()
                        && poll.device == subject.to_string()
                        && poll.number >= first =>
                {
                    true
                }
                (Until::LetIn(guest, _), Report::LetIn { device, .. })
                    if *device == guest.to_string() =>
                {
                    true
                }
                (Until::Seated, Report::View(_))
                | (Until::Ticket(_), Report::Ticket { .. })
                | (Until::Muted(_), Report::Microphone { open: false, .. })
                | (Until::Ended | Until::Muted(_), Report::Ended { .. }) => true,
                _ => return false,
            };
            waiter.sink.send(report.clone());
            finishes
        });
        for waiter in finished {
            // A leave that the members have not recorded lives only in the call's record.
            let reply = || Reply::new(Awaited::Decisions(branch_id), Vec::new(), &waiter.sink);
            match waiter.until {
                Until::Counted(..) | Until::LetIn(..) => self.replies.push(reply()),
                Until::Ended => self.replies.push(reply().then(Then::Kept)),
                _ => self.answered.push(waiter.sink),
            }
        }
    }

    /// Says that a call is over. Whoever waited for anything else has waited in vain.
    pub fn end(
        &mut self,
        branch_id: BranchId,
        name: &str,
        how: HowEnded,
        failure: Option<&Failure>,
    ) {
        let (why, call_name) = (failure.cloned(), name.to_owned());
        self.tell(branch_id, Report::Ended { how, why, call: branch_id.to_string(), call_name });
        let hung_up = Reason::NotPossible.because("this peer has hung up");
        self.fail(|waiter| waiter.call == branch_id.call_id(), failure.unwrap_or(&hung_up));
    }

    /// Each `regroup` that waits for the disk, and until when.
    pub fn take_untried(&mut self) -> Vec<(Time, Waiter)> {
        let due = |it: &Waiter| if let Until::Tried(due) = it.until { Some(due) } else { None };
        let untried = self.waiters.extract_if(.., |it| due(it).is_some());
        untried.filter_map(|it| Some((due(&it)?, it))).collect()
    }

    /// Tells each `leave` of `branch_id` that a join has overtaken it.
    pub fn fail_leavers(&mut self, branch_id: BranchId) {
        let failure = Reason::NotPossible.because("this device has joined the call again");
        self.fail(
            |waiter| waiter.call == branch_id.call_id() && waiter.until == Until::Ended,
            &failure,
        );
    }

    /// Tells each `say` on `branch_id` that the rest of its message will not go out.
    pub fn fail_messages(&mut self, branch_id: BranchId, failure: &Failure) {
        self.fail(
            |waiter| waiter.call == branch_id.call_id() && matches!(waiter.until, Until::Said(_)),
            failure,
        );
    }

    /// Lets go of the commands that wait for this in `branch_id`, with nothing more to tell them.
    pub fn dismiss(&mut self, branch_id: BranchId, is_it: impl Fn(Until) -> bool) {
        let done =
            self.waiters.extract_if(.., |it| it.call == branch_id.call_id() && is_it(it.until));
        self.answered.extend(done.map(|waiter| waiter.sink));
    }

    /// Tells each `regroup` of `branch_id` that it has led to `successor`.
    pub fn answer_regroups(&mut self, branch_id: BranchId, successor: BranchId) {
        let asked = |it: &mut Waiter| {
            it.call == branch_id.call_id() && matches!(it.until, Until::Moved(_) | Until::Tried(_))
        };
        for mut waiter in self.waiters.extract_if(.., asked) {
            waiter.sink.send(super::events::moved(branch_id, successor));
            self.answered.push(waiter.sink);
        }
    }

    /// Lets go of the commands that have finished or run out of time.
    pub fn release(&mut self, now: Time) {
        let overdue = |waiter: &Waiter| matches!(waiter.until, Until::Ticket(due) | Until::Counted(_, due) | Until::LetIn(_, due) | Until::Moved(due) if due <= now);
        self.fail(overdue, &Reason::CutOff.because("the members have not agreed to it yet"));
        self.answered.clear();
        self.news.iter_mut().for_each(|(at, _)| *at = at.or(Some(now)));
    }

    fn fail(&mut self, which: impl Fn(&Waiter) -> bool, failure: &Failure) {
        for mut waiter in self.waiters.extract_if(.., |waiter| which(waiter)) {
            waiter.sink.send(Report::Error(failure.clone()));
            self.answered.push(waiter.sink);
        }
    }
}

impl Subscriber {
    pub fn new() -> (Self, Subscription) {
        let ((reports, receiver), alive) = (mpsc::sync_channel(BACKLOG), Arc::new(()));
        let sink = Self { reports, missed: 0, reader: Arc::downgrade(&alive), client: None };
        (sink, Subscription { reports: receiver, _alive: alive })
    }

    pub fn for_client(self, has_gone: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { client: Some(Arc::new(has_gone)), ..self }
    }

    /// Whether it is a command's, and that has ended.
    fn is_abandoned(&self) -> bool {
        self.client.as_ref().is_some_and(|has_gone| has_gone())
    }

    fn is_read(&self) -> bool {
        self.reader.strong_count() > 0
    }

    /// Returns whether the reader is still there. One that is too far behind misses the report, and
    /// is told so later.
    pub fn send(&mut self, report: impl Into<Arc<Report>>) -> bool {
        let count = self.missed;
        if count > 0 && self.reports.try_send(Report::Missed { count }.into()).is_ok() {
            self.missed = 0;
        }
        match self.reports.try_send(report.into()) {
            Ok(()) => {}
            Err(TrySendError::Full(_)) => self.missed += 1,
            Err(TrySendError::Disconnected(_)) => return false,
        }
        true
    }
}

fn is_news(report: &Report) -> bool {
    match report {
        Report::Ended { why, how, .. } => {
            why.is_some() || matches!(how, HowEnded::OtherLeft | HowEnded::OtherLost)
        }
        Report::Ring(news) => news.is_miss() && !news.is_own_doing(),
        Report::Poll(poll) => poll.carried.is_some(),
        _ => matches!(
            report,
            Report::NoPage(_)
                | Report::Plan(_)
                | Report::LookedUp { .. }
                | Report::RecordLost { .. }
                | Report::SettingLost { .. }
                | Report::RecordingTo { .. }
                | Report::Log { .. }
                | Report::NoticeLost
                | Report::Unsaved { .. }
                | Report::Unsent { .. }
                | Report::NoAnswer { .. }
                | Report::TurnedAway { .. }
                | Report::Doubted(_)
                | Report::LetIn { .. }
                | Report::Twin { .. }
                | Report::Unverified { .. }
        ),
    }
}

/// Whether `old` news would now be taken for news of what has come since.
fn outdates(report: &Report, old: &Report) -> bool {
    match (report, old) {
        (Report::Poll(new), Report::Poll(old)) => {
            (&new.call, &new.device, new.motion) == (&old.call, &old.device, old.motion)
        }
        (Report::Ring(new), Report::Ring(old)) => {
            new.device == old.device || old.is_failure() && !new.is_miss()
        }
        (Report::Ring(new), Report::Ended { why: None, .. }) => !new.is_miss(),
        (Report::View(view), Report::Ended { call_name, .. }) => view.call_name == *call_name,
        (Report::Unsaved { .. }, Report::Unsaved { .. })
        | (Report::Log { .. }, Report::Log { .. }) => true,
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readers_that_have_gone_are_forgotten_though_nothing_is_announced() {
        let (mut readers, (sink, _staying)) = (Readers::default(), Subscriber::new());
        readers.follow(sink);
        for _ in 0..100 {
            readers.follow(Subscriber::new().0);
            let (call, until) = (BranchId([0; 16]).call_id(), Until::Seated);
            readers.wait(Waiter { call, until, sink: Subscriber::new().0 });
        }
        assert_eq!((readers.followers.len(), readers.waiters.len()), (2, 1));
    }

    #[test]
    fn a_regroup_that_waits_for_the_disk_outlasts_its_reader() {
        let (mut readers, call) = (Readers::default(), BranchId([0; 16]).call_id());
        for until in [Until::Tried(Time::default()), Until::Seated] {
            readers.wait(Waiter { call, until, sink: Subscriber::new().0 });
        }
        assert_eq!(readers.take_untried().len(), 1);
    }

    #[test]
    fn a_stalled_reader_blocks_nobody_and_learns_what_it_missed() {
        let report = || Report::Polls { polls: Vec::new() };
        let (mut sink, reader) = Subscriber::new();
        assert!((0..BACKLOG + 5).all(|_| sink.send(report())));
        assert_eq!(reader.try_iter().count(), BACKLOG);
        sink.send(report());
        assert!(matches!(*reader.recv().unwrap(), Report::Missed { count: 5 }));
        drop(reader);
        assert!(!sink.send(report()));
    }
}
