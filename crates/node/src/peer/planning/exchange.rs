//! Bringing the plans of two devices into line, by messages that may be lost, repeated or late.
//!
//! Whoever has deeds *stirs* each partner until that says that it has had them. At first the partner compares
//! sums of ids, span by span. After that a stir lists what is new. A device with no deeds sends nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use muster_base::{Bucket, Digest, Retry, Time, ms, wire};
use muster_org::{Deed, DeedId, Plan, Scope};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::{Contact, MAX_EXTRA, Way};

/// The bytes that a device gives to all its partners: 100 kbit/s.
type Budget = Bucket<6_000, 12_500>;
/// What a message costs besides its own bytes.
const OVERHEAD: usize = 80;
/// The most ids in a list, and in a request for deeds.
const LISTED: usize = 64;
const FETCHED: usize = 6;
/// A span is cut into so many parts, and that is done so many times at most.
const PARTS: usize = 16;
const DEEPEST: u8 = 8;
/// The first and the longest wait for an answer.
const PATIENCE: [Duration; 2] = [ms(500), ms(30_000)];
/// After so many tries a request is given up, until the next stir.
const TRIES: u32 = 8;
/// For this long a request for deeds keeps the next from leaving, which might be for the same.
const FETCH_ALONE: Duration = ms(300);

#[derive(Clone, Serialize, Deserialize)]
pub enum PlanWord {
    /// The sender has deeds up to this edition. With those that are new to the receiver, if it can tell.
    Stir {
        edition: u32,
        news: Option<Vec<DeedId>>,
        relies_on_you: bool,
    },
    /// The sender has had all that it wants of that edition.
    Done(u32),
    Ask(u32, PlanQuestion),
    Answer(u32, PlanAnswer),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum PlanQuestion {
    /// How the receiver's deeds differ from the sender's, which have this sum.
    Compare(Scope, Span, Sum),
    Fetch(Vec<DeedId>),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum PlanAnswer {
    /// All of the span, or none if the sums agree.
    Ids(Vec<DeedId>),
    /// The sum of each part that has any.
    Parts(Vec<Option<Sum>>),
    /// One for each of the first ids, or no bytes. Each is encoded by itself, so that one of an unknown kind can be skipped.
    Deeds(Vec<ByteBuf>),
}

/// The ids whose first `depth` hex digits are those of `start`.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Span {
    start: u32,
    depth: u8,
}

type Sum = [u8; 12];

/// What may pass between this device and one partner.
#[derive(Clone, PartialEq)]
pub struct Terms {
    /// What we ask of it.
    pub wanted: Scope,
    /// The most that it is given, whatever it asks.
    pub limit: Scope,
    /// Whether we tell it of news. Any partner is answered.
    pub is_stirred: bool,
    /// Whether it is an introducer that was chosen, and so is to keep all deeds for others.
    pub is_relied_on: bool,
}

#[derive(Default)]
pub struct Exchange {
    /// The deeds that have come since the start, each with its source. Its length is the edition.
    news: Vec<(DeedId, Option<Contact>)>,
    partners: BTreeMap<Contact, Partner>,
    stirs: BTreeSet<(Time, Contact)>,
    /// Those from whom we are taking, each with its next turn.
    pulls: BTreeMap<Contact, Pull>,
    /// The last question of each who waits for our budget.
    questions: VecDeque<(Contact, u32, PlanQuestion)>,
    receipts: Vec<(Contact, u32)>,
    budget: Budget,
    /// Stirs and answers take turns.
    answers_next: bool,
    wakes_at: Option<Time>,
    fetches_at: Time,
    numbers: u32,
}

struct Partner {
    terms: Terms,
    /// What it has last asked for.
    scope: Option<Scope>,
    /// The edition that it has had.
    has: Option<u32>,
    /// When it is next stirred, and how often it has been in vain.
    stir: Option<(Time, u32)>,
    /// The last edition of which it has told us.
    offers: Option<u32>,
}

struct Pull {
    edition: u32,
    /// The next comes last.
    spans: Vec<Span>,
    lacking: VecDeque<DeedId>,
    /// The request that is out, with its number, its first try and how many there were.
    asked: Option<(u32, PlanQuestion, Time, u32)>,
    due: Time,
}

/// What a message has brought.
#[derive(Default)]
pub struct Arrival {
    /// Unchecked.
    pub deeds: Vec<Deed>,
    pub is_relied_on: bool,
}

impl Exchange {
    /// Takes all partners, as they are now. Whoever is new is stirred, and whoever we want more of is asked again.
    pub fn set_partners(&mut self, now: Time, plan: &Plan, all: BTreeMap<Contact, Terms>) {
        self.partners.retain(|it, _| all.contains_key(it));
        self.pulls.retain(|it, _| all.contains_key(it));
        self.stirs.retain(|(_, it)| all.contains_key(it));
        all.into_iter().for_each(|(contact, terms)| self.set_partner(now, plan, contact, terms));
    }

    pub fn set_partner(&mut self, now: Time, plan: &Plan, contact: Contact, terms: Terms) {
        let (scope, has, stir, offers) = Default::default();
        let new = || Partner { terms: terms.clone(), scope, has, stir, offers };
        let partner = self.partners.entry(contact).or_insert_with(new);
        let old = std::mem::replace(&mut partner.terms, terms);
        if let Some(edition) = partner.offers.filter(|_| old.wanted != partner.terms.wanted) {
            self.pulls.insert(contact, Pull::new(now, edition, None));
        }
        partner.has.take_if(|_| old.limit != partner.terms.limit);
        // What it would not want is as good as had.
        if let Some(has) = &mut partner.has {
            let news = self.news.iter().skip(*has as usize);
            let (scope, limit) = (partner.scope.as_ref(), &partner.terms.limit);
            *has += news.take_while(|it| !is_for(plan, it, contact, scope, limit)).count() as u32;
        }
        let is_behind = partner.has.is_none_or(|has| (has as usize) < self.news.len());
        if is_behind && partner.terms.is_stirred && partner.stir.is_none() && !plan.is_empty() {
            partner.stir = Some((now, 0));
            self.stirs.insert((now, contact));
        }
    }

    pub fn knows(&self, contact: &Contact) -> bool {
        self.partners.contains_key(contact)
    }

    /// Whether nobody has ever spoken of deeds.
    pub fn is_idle(&self) -> bool {
        self.partners.is_empty() && self.wakes_at.is_none()
    }

    /// Notes a deed that the plan has gained. Call [`Self::set_partners`] after the last.
    pub fn note(&mut self, id: DeedId, from: Option<Contact>) {
        self.news.push((id, from));
    }

    /// Has those who have not answered stirred at once, since there is more to tell.
    pub fn hurry(&mut self, now: Time) {
        for (contact, partner) in &mut self.partners {
            if let Some((at, _)) = partner.stir.as_mut().filter(|(at, _)| *at > now + PATIENCE[0]) {
                self.stirs.remove(&(std::mem::replace(at, now), *contact));
                self.stirs.insert((now, *contact));
            }
        }
    }

    /// The partners who have said that they have had all that we hold for them.
    pub fn served(&self) -> impl Iterator<Item = &Contact> {
        let has_all = |it: &Partner| it.has.is_some_and(|has| has as usize >= self.news.len());
        self.partners.iter().filter(move |(_, it)| has_all(it)).map(|(contact, _)| contact)
    }

    pub fn handle(&mut self, now: Time, plan: &Plan, from: Contact, word: PlanWord) -> Arrival {
        let Some(partner) = self.partners.get_mut(&from) else { return Arrival::default() };
        match word {
            PlanWord::Stir { edition, news, relies_on_you } => {
                let earlier = partner.offers.replace(edition.max(partner.offers.unwrap_or(0)));
                match self.pulls.get_mut(&from) {
                    Some(pull) if pull.edition >= edition => {}
                    Some(pull) => pull.extend(edition, news),
                    None => _ = self.pulls.insert(from, Pull::new(now, edition, earlier.and(news))),
                }
                return Arrival { deeds: Vec::new(), is_relied_on: relies_on_you };
            }
            PlanWord::Done(edition) => {
                partner.has = partner.has.max(Some(edition.min(self.news.len() as u32)));
                partner.stir.take().map(|(at, _)| self.stirs.remove(&(at, from)));
                let terms = partner.terms.clone();
                self.set_partner(now, plan, from, terms);
            }
            PlanWord::Ask(number, question) => {
                if let PlanQuestion::Compare(scope, ..) = &question {
                    partner.scope = Some(scope.clone());
                }
                match self.questions.iter_mut().find(|it| it.0 == from) {
                    Some(waiting) => *waiting = (from, number, question),
                    None => self.questions.push_back((from, number, question)),
                }
            }
            PlanWord::Answer(number, answer) => {
                let (pull, wanted) = (self.pulls.get_mut(&from), &partner.terms.wanted);
                let deeds = pull.and_then(|it| it.take(now, (plan, wanted), from, number, answer));
                self.fetches_at = if deeds.is_some() { now } else { self.fetches_at };
                return Arrival { deeds: deeds.unwrap_or_default(), is_relied_on: false };
            }
        }
        Arrival::default()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.wakes_at
    }

    /// All that is to be sent now. A message counts `dearness` times against the budget.
    pub fn poll(&mut self, now: Time, plan: &Plan, dearness: usize) -> Vec<(Contact, Vec<u8>)> {
        let mut out = self.ask(now, plan);
        out.extend(self.receipts.drain(..).map(|(to, it)| (to, wire::encode(&PlanWord::Done(it)))));
        let dearest = (MAX_EXTRA + OVERHEAD) * dearness;
        let has_stir = |it: &Self| it.stirs.first().is_some_and(|(at, _)| *at <= now);
        while self.budget.level(now) >= dearest && (has_stir(self) || !self.questions.is_empty()) {
            self.answers_next ^= true;
            let answers = !self.questions.is_empty() && (self.answers_next || !has_stir(self));
            let next = if answers { self.answer(plan) } else { self.stir(now, plan) };
            if let Some((to, word)) = next.map(|(to, word)| (to, wire::encode(&word))) {
                self.budget.take(now, (word.len() + OVERHEAD) * dearness);
                out.push((to, word));
            }
        }
        let giving = self.stirs.first().map(|it| it.0).into_iter();
        let giving =
            giving.chain(self.questions.front().map(|_| now)).map(|at| at.max(now + ms(20)));
        self.wakes_at = giving.chain(self.pulls.values().map(|it| it.due.max(now + ms(20)))).min();
        out
    }

    fn ask(&mut self, now: Time, plan: &Plan) -> Vec<(Contact, Vec<u8>)> {
        let mut due = Vec::from_iter(self.pulls.iter_mut().filter(|(_, it)| it.due <= now));
        due.sort_by_key(|(_, pull)| pull.due);
        let (mut out, mut over) = (Vec::new(), Vec::new());
        for (contact, pull) in due {
            if pull.asked.is_none() {
                pull.lacking.retain(|id| plan.get(id).is_none());
                let question = if !pull.lacking.is_empty() {
                    if now < self.fetches_at {
                        continue;
                    }
                    self.fetches_at = now + FETCH_ALONE;
                    let some = pull.lacking.len().min(FETCHED);
                    PlanQuestion::Fetch(pull.lacking.drain(..some).collect())
                } else if let Some(span) = pull.spans.pop() {
                    let wanted = &self.partners[contact].terms.wanted;
                    PlanQuestion::Compare(wanted.clone(), span, sum(&span.ids(plan, &[wanted])))
                } else {
                    self.receipts.push((*contact, pull.edition));
                    over.push(*contact);
                    continue;
                };
                self.numbers += 1;
                pull.asked = Some((self.numbers, question, now, 0));
            }
            let Some((number, question, _, tries)) = pull.asked.as_mut().filter(|it| it.3 < TRIES)
            else {
                // The next stir's list would not bring what this one has missed.
                self.partners.entry(*contact).and_modify(|it| it.offers = None);
                over.push(*contact);
                continue;
            };
            (pull.due, *tries) = (now + wait(*tries), *tries + 1);
            out.push((*contact, wire::encode(&PlanWord::Ask(*number, question.clone()))));
        }
        over.iter().for_each(|it| _ = self.pulls.remove(it));
        out
    }

    fn stir(&mut self, now: Time, plan: &Plan) -> Option<(Contact, PlanWord)> {
        let (_, to) = self.stirs.pop_first()?;
        let Partner { terms, scope, has, stir, .. } = self.partners.get_mut(&to)?;
        let (at, tries) = stir.as_mut()?;
        (*at, *tries) = (now + wait(*tries), *tries + 1);
        self.stirs.insert((*at, to));
        let news = has.map(|has| {
            let news = self.news.iter().skip(has as usize);
            let news = news.filter(|it| is_for(plan, it, to, scope.as_ref(), &terms.limit));
            Vec::from_iter(news.map(|(id, _)| *id).take(LISTED + 1))
        });
        let (edition, news) = (self.news.len() as u32, news.filter(|it| it.len() <= LISTED));
        Some((to, PlanWord::Stir { edition, news, relies_on_you: terms.is_relied_on }))
    }

    fn answer(&mut self, plan: &Plan) -> Option<(Contact, PlanWord)> {
        let (to, number, question) = self.questions.pop_front()?;
        let limit = &self.partners.get(&to)?.terms.limit;
        let answer = match question {
            PlanQuestion::Compare(scope, span, theirs) => {
                let ids = |span: Span| span.ids(plan, &[&scope, limit]);
                let all = ids(span);
                if sum(&all) == theirs {
                    PlanAnswer::Ids(Vec::new())
                } else if all.len() <= LISTED || span.depth >= DEEPEST {
                    PlanAnswer::Ids(all.into_iter().take(LISTED).collect())
                } else {
                    let sum = |ids: Vec<_>| (!ids.is_empty()).then(|| sum(&ids));
                    PlanAnswer::Parts(span.parts().map(ids).map(sum).collect())
                }
            }
            PlanQuestion::Fetch(ids) => {
                let deeds =
                    ids.iter().take(FETCHED).map(|id| plan.get(id).filter(|it| limit.has(it)));
                let deeds = deeds.map(|deed| deed.map(wire::encode).unwrap_or_default());
                let mut room = MAX_EXTRA - 16;
                let fits =
                    |it: &Vec<u8>| room.checked_sub(it.len() + 2).map(|it| room = it).is_some();
                let deeds = Vec::from_iter(deeds.take_while(fits).map(ByteBuf::from));
                PlanAnswer::Deeds(deeds)
            }
        };
        Some((to, PlanWord::Answer(number, answer)))
    }
}

impl Pull {
    fn new(now: Time, edition: u32, news: Option<Vec<DeedId>>) -> Self {
        let (spans, lacking, asked) = Default::default();
        let mut pull = Self { edition, spans, lacking, asked, due: now };
        pull.extend(edition, news);
        pull
    }

    /// What is new goes first, or a revocation would wait behind a backlog.
    fn extend(&mut self, edition: u32, news: Option<Vec<DeedId>>) {
        self.edition = edition;
        match news {
            Some(news) => self.lack(news),
            None => (self.spans, self.lacking) = (vec![Span::default()], VecDeque::new()),
        }
    }

    fn lack(&mut self, ids: Vec<DeedId>) {
        let all = BTreeSet::from_iter(self.lacking.drain(..).chain(ids.into_iter().take(LISTED)));
        self.lacking = all.into_iter().collect();
        if self.lacking.len() > 4 * LISTED {
            self.extend(self.edition, None);
        }
    }

    /// The deeds, if it is the answer to a request for some.
    fn take(
        &mut self,
        now: Time,
        (plan, wanted): (&Plan, &Scope),
        from: Contact,
        number: u32,
        answer: PlanAnswer,
    ) -> Option<Vec<Deed>> {
        let (_, question, asked_at, _) = self.asked.take_if(|it| it.0 == number)?;
        // A whole site may be taking from many members at once, through a link that none of those can see.
        let rest = if matches!(from.way, Way::Seat(..)) { 4 * (now - asked_at) } else { ms(0) };
        self.due = now + rest.min(ms(2_000));
        match (question, answer) {
            (PlanQuestion::Compare(..), PlanAnswer::Ids(ids)) => {
                self.due = now;
                self.lack(ids);
            }
            (PlanQuestion::Compare(_, span, _), PlanAnswer::Parts(sums))
                if span.depth < DEEPEST =>
            {
                let differs = |(part, theirs): &(Span, Option<Sum>)| {
                    theirs.is_some_and(|it| it != sum(&part.ids(plan, &[wanted])))
                };
                let parts = Vec::from_iter(span.parts().zip(sums).filter(differs));
                self.spans.extend(parts.into_iter().rev().map(|(part, _)| part));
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

impl Span {
    /// Those of the deeds that are in all these `scopes`.
    fn ids(self, plan: &Plan, scopes: &[&Scope]) -> Vec<DeedId> {
        let end = self.start | u32::MAX.checked_shr(4 * u32::from(self.depth)).unwrap_or(0);
        let bound = |head: u32, rest| {
            DeedId(std::array::from_fn(|at| head.to_be_bytes().get(at).copied().unwrap_or(rest)))
        };
        let deeds = plan.range(bound(self.start, 0)..=bound(end, u8::MAX));
        deeds.filter(|(_, deed)| scopes.iter().all(|it| it.has(deed))).map(|(id, _)| id).collect()
    }

    fn parts(self) -> impl Iterator<Item = Self> {
        let depth = self.depth + 1;
        (0..PARTS as u32).map(move |n| Self { start: self.start | n << (32 - 4 * depth), depth })
    }
}

/// Whether a partner is to be told of one of the news.
fn is_for(
    plan: &Plan,
    (id, source): &(DeedId, Option<Contact>),
    partner: Contact,
    scope: Option<&Scope>,
    limit: &Scope,
) -> bool {
    source.is_none_or(|it| it != partner)
        && plan.get(id).is_some_and(|it| limit.has(it) && scope.is_none_or(|scope| scope.has(it)))
}

fn sum(ids: &[DeedId]) -> Sum {
    *Digest::of("muster deeds", ids).0.first_chunk().expect("a digest is longer")
}

fn wait(tries: u32) -> Duration {
    Retry::wait(PATIENCE[0], tries).min(PATIENCE[1])
}
