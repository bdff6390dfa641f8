//! Taking from one partner what this device lacks, the most urgent first.

use std::collections::{BTreeSet, VecDeque};

use muster_base::{Time, ms, wire};
use muster_org::{Deed, DeedId, Plan, Scope};

use super::words::{FETCHED, IdStart, Keeps, LISTED, PlanAnswer, PlanQuestion, Span, sum};

/// If so many parts of a whole scope differ, there is a backlog.
const BACKLOG: usize = 3;

pub struct Pull {
    pub edition: u32,
    /// What is to be compared. The next comes last.
    steps: Vec<Step>,
    lacking: VecDeque<DeedId>,
    /// The request that is out, with its number, its first try and how many there were.
    pub asked: Option<(u32, PlanQuestion, Time, u32)>,
    pub due: Time,
}

enum Step {
    /// All that is wanted.
    Begin,
    Compare(Scope, Span),
    /// The closed periods, of which only the closings that have come by then can tell.
    Record,
}

/// What this device wants of one partner.
pub struct Wants<'a> {
    pub own: &'a Scope,
    pub keeps: Keeps,
    /// What the partner does.
    pub it_keeps: Keeps,
}

impl Pull {
    pub fn new(now: Time, edition: u32, news: Option<Vec<DeedId>>) -> Self {
        let (steps, lacking, asked) = Default::default();
        let mut pull = Self { edition, steps, lacking, asked, due: now };
        pull.extend(edition, news);
        pull
    }

    /// What is new goes first, or a revocation would wait behind a backlog.
    pub fn extend(&mut self, edition: u32, news: Option<Vec<DeedId>>) {
        self.edition = edition;
        match news {
            Some(news) => self.lack(news),
            None => (self.steps, self.lacking) = (vec![Step::Begin], VecDeque::new()),
        }
    }

    fn lack(&mut self, ids: Vec<DeedId>) {
        let all = BTreeSet::from_iter(self.lacking.drain(..).chain(ids.into_iter().take(LISTED)));
        self.lacking = all.into_iter().collect();
        if self.lacking.len() > 4 * LISTED {
            self.extend(self.edition, None);
        }
    }

    /// Whether its next question is a request for deeds.
    pub fn fetches_next(&mut self, plan: &Plan) -> bool {
        self.lacking.retain(|id| plan.get(id).is_none());
        !self.lacking.is_empty()
    }

    /// None once it has had all.
    pub fn next(&mut self, plan: &Plan, wants: &Wants) -> Option<PlanQuestion> {
        if !self.lacking.is_empty() {
            let some = self.lacking.len().min(FETCHED);
            return Some(PlanQuestion::Fetch(self.lacking.drain(..some).collect()));
        }
        let whole = |scope| Step::Compare(scope, Span::default());
        loop {
            match self.steps.pop()? {
                Step::Compare(scope, span) => {
                    let ours = sum(&span.ids(plan, &scope));
                    return Some(PlanQuestion::Compare(scope, span, ours));
                }
                Step::Begin => {
                    let both = wants.keeps.min(wants.it_keeps);
                    self.steps.extend((both == Keeps::All).then_some(Step::Record));
                    self.steps.extend((wants.keeps > Keeps::Own).then(|| whole(Scope::Live)));
                    if wants.keeps == both {
                        self.steps.push(whole(wants.own.clone()));
                    }
                }
                Step::Record => self.steps.extend((0..plan.period()).map(Scope::Period).map(whole)),
            }
        }
    }

    /// Takes the answer to the question that is out, and gives the deeds if that was a request for some.
    /// Before a backlog come this device's own moves, and those of the `people` in touch with it.
    pub fn take(
        &mut self,
        (now, is_in_a_call): (Time, bool),
        (plan, wants): (&Plan, &Wants),
        people: impl FnOnce() -> BTreeSet<IdStart>,
        (number, answer): (u32, PlanAnswer),
    ) -> Option<Vec<Deed>> {
        let (_, question, asked_at, _) = self.asked.take_if(|it| it.0 == number)?;
        // A whole site may be taking from many members at once, through a link that none of those can see.
        let rest = if is_in_a_call { 4 * (now - asked_at) } else { ms(0) };
        self.due = now + rest.min(ms(2_000));
        match (question, answer) {
            (PlanQuestion::Compare(..), PlanAnswer::Ids(ids)) => {
                self.due = now;
                self.lack(ids);
            }
            (PlanQuestion::Compare(scope, span, _), PlanAnswer::Parts(sums))
                if span.can_be_cut() =>
            {
                let ours = span.ids(plan, &scope);
                let parts = span.parts(&ours).zip(sums);
                let parts = parts.filter(|((_, ours), theirs)| theirs.is_some() && theirs != ours);
                let parts = Vec::from_iter(parts.map(|((part, _), _)| part));
                let is_backlog = span == Span::default() && parts.len() >= BACKLOG;
                let first = match &scope {
                    Scope::Of(me, _) if is_backlog => vec![super::words::start_of(me)],
                    Scope::Live if is_backlog && wants.it_keeps > Keeps::Own => {
                        Vec::from_iter(people())
                    }
                    _ => Vec::new(),
                };
                let first = first.chunks(LISTED).map(|it| Scope::People(it.to_vec()));
                self.steps
                    .extend(parts.into_iter().rev().map(|it| Step::Compare(scope.clone(), it)));
                self.steps.extend(first.map(|it| Step::Compare(it, Span::default())));
            }
            (PlanQuestion::Fetch(ids), PlanAnswer::Deeds(deeds)) => {
                self.lack(ids.into_iter().skip(deeds.len().max(1)).collect());
                return Some(
                    deeds.iter().take(FETCHED).filter_map(|it| wire::decode(it)).collect(),
                );
            }
            _ => {}
        }
        None
    }
}
