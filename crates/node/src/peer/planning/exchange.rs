//! Bringing the plans of two devices into line, by messages that may be lost, repeated or late.
//!
//! Whoever has deeds *stirs* each partner until that says that it has had them. At first the partner compares
//! sums of ids, span by span. After that a stir lists what is new. Until somebody has a deed, nothing is sent.

mod news;
mod pull;
mod receipts;
#[cfg(test)]
mod tests;
mod words;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use muster_base::{Bucket, DeviceId, Retry, Time, ms, wire};
use muster_org::{Act, Deed, DeedId, Plan, Scope};
use serde_bytes::ByteBuf;

use self::news::{Hearer, News};
use self::pull::{Pull, Wants};
use self::receipts::Receipts;
use self::words::{FETCHED, LISTED, PlanAnswer, PlanQuestion, PlanSaying, sum};
pub use self::words::{IdStart, Keeps, PlanWord, Sources, start_of};
use crate::{Contact, MAX_EXTRA, Way};

/// The bytes that a device gives to all its partners: 100 kbit/s.
type Budget = Bucket<6_000, 12_500>;
/// A message that is answered within this time has met no long queue, and costs only this part of its bytes.
/// So good links carry up to 3.2 Mbit/s.
const PROMPT: (Duration, usize) = (ms(100), 32);
/// What a message costs besides its own bytes.
const OVERHEAD: usize = 80;
/// The first and the longest wait for an answer.
const PATIENCE: [Duration; 2] = [ms(500), ms(30_000)];
/// After so many tries a request is given up, until the next stir.
const TRIES: u32 = 8;
/// For this long a request for deeds keeps the next from leaving, which might be for the same.
const FETCH_ALONE: Duration = ms(300);

/// What this device wants of all its partners, and says of itself.
#[derive(Clone, PartialEq)]
pub struct Stance {
    pub own: Scope,
    pub keeps: Keeps,
    pub sources: Sources,
}

/// What may pass between this device and one partner.
#[derive(Clone, Copy)]
pub struct Terms {
    /// Then it is given only what concerns itself, whatever it asks.
    pub is_out: bool,
    /// Whether we tell it of news. Any partner is answered.
    pub is_stirred: bool,
    /// Whether it is an introducer that was chosen, and so is to keep all deeds for others.
    pub is_relied_on: bool,
}

pub struct Exchange {
    stance: Stance,
    news: News,
    receipts: Receipts,
    partners: BTreeMap<Contact, Partner>,
    stirs: BTreeSet<(Time, Contact)>,
    /// Those from whom we are taking, each with its next turn.
    pulls: BTreeMap<Contact, Pull>,
    /// Those whose last question waits for our budget: who want only their own deeds, and who want more.
    askers: [VecDeque<Contact>; 2],
    budget: Budget,
    /// Stirs, and answers to those who want more, take turns.
    answers_next: bool,
    wakes_at: Option<Time>,
    fetches_at: Time,
    numbers: u32,
}

struct Partner {
    terms: Terms,
    keeps: Keeps,
    /// The last of its own that it has asked for.
    scope: Option<Scope>,
    sources: Option<Sources>,
    /// The edition that it has had.
    has: Option<u32>,
    /// That in which our stance last changed, if it knows an earlier one. It is stirred for that whatever its terms.
    must_have: Option<u32>,
    /// When it is next stirred, and how often it has been in vain.
    stir: Option<(Time, u32)>,
    /// The last edition of which it has told us.
    offers: Option<u32>,
    question: Option<(u32, PlanQuestion)>,
    /// When it was last sent something that it has not answered, and what a prompt answer gives back to the budget.
    owes: Option<(Time, usize)>,
}

/// What a message has brought.
#[derive(Default)]
pub struct Arrival {
    /// Unchecked.
    pub deeds: Vec<Deed>,
    pub is_relied_on: bool,
}

impl Default for Exchange {
    fn default() -> Self {
        let stance = Stance { own: Scope::People(Vec::new()), keeps: Keeps::Own, sources: vec![] };
        let (news, receipts, partners, stirs, pulls, askers) = Default::default();
        let (budget, answers_next, wakes_at, fetches_at, numbers) = Default::default();
        Self {
            stance,
            news,
            receipts,
            partners,
            stirs,
            pulls,
            askers,
            budget,
            answers_next,
            wakes_at,
            fetches_at,
            numbers,
        }
    }
}

impl Exchange {
    /// Whoever we want more of is asked again. Call [`Self::set_partners`] next.
    pub fn set_stance(&mut self, now: Time, stance: Stance) {
        let old = std::mem::replace(&mut self.stance, stance);
        if old.sources != self.stance.sources || old.keeps != self.stance.keeps {
            self.news.add_stance();
            let told = self.partners.iter_mut().filter(|(it, _)| is_a_member(it));
            for (_, partner) in
                told.filter(|(_, it)| it.has.is_some() || it.offers.is_some() || it.stir.is_some())
            {
                partner.must_have = Some(self.news.edition());
            }
        }
        if old.keeps != self.stance.keeps || old.keeps == Keeps::Own && old.own != self.stance.own {
            for (contact, partner) in &self.partners {
                self.pulls.extend(partner.offers.map(|it| (*contact, Pull::new(now, it, None))));
            }
        }
    }

    /// Takes all partners, as they are now. Whoever is new, or is behind, is stirred.
    pub fn set_partners(&mut self, now: Time, all: BTreeMap<Contact, Terms>) {
        self.partners.retain(|it, _| all.contains_key(it));
        self.pulls.retain(|it, _| all.contains_key(it));
        self.stirs.retain(|(_, it)| all.contains_key(it));
        self.receipts.forget_the_old(now);
        all.into_iter().for_each(|(contact, terms)| self.set_partner(now, contact, terms));
    }

    pub fn set_partner(&mut self, now: Time, contact: Contact, terms: Terms) {
        let (keeps, scope, sources, has, must_have, stir, offers, question, owes) =
            Default::default();
        let new =
            Partner { terms, keeps, scope, sources, has, must_have, stir, offers, question, owes };
        let partner = self.partners.entry(contact).or_insert(new);
        let old = std::mem::replace(&mut partner.terms, terms);
        partner.has.take_if(|has| old.is_out != terms.is_out || !self.news.reaches(*has));
        let edition = self.news.edition();
        // What it would not want is as good as had.
        if let Some(has) = partner.has.filter(|has| *has < edition)
            && self.news.since(has, &partner.hearer(contact)).next().is_none()
        {
            partner.has = Some(edition);
        }
        let is_stirred = terms.is_stirred || partner.has < partner.must_have;
        if partner.has != Some(edition) && is_stirred && partner.stir.is_none() {
            partner.stir = Some((now, 0));
            self.stirs.insert((now, contact));
        }
    }

    pub fn own(&self) -> &Scope {
        &self.stance.own
    }

    pub fn keeps(&self) -> Keeps {
        self.stance.keeps
    }

    /// What `partner` has last said.
    pub fn keeps_of(&self, partner: &Contact) -> Keeps {
        self.partners.get(partner).map(|it| it.keeps).unwrap_or_default()
    }

    pub fn knows(&self, contact: &Contact) -> bool {
        self.partners.contains_key(contact)
    }

    pub fn partners(&self) -> usize {
        self.partners.len()
    }

    /// The sources of `member`, if it has said.
    pub fn sources_of(&self, member: &Contact) -> Option<&Sources> {
        self.partners.get(member)?.sources.as_ref()
    }

    /// Notes a deed that the plan has gained. Call [`Self::set_partners`] after the last.
    pub fn note(&mut self, now: Time, plan: &Plan, id: DeedId, from: Option<Contact>) {
        self.news.add(plan, id, from);
        if let Some(device) = plan.get(&id).and_then(|it| it.act.moved()) {
            self.receipts.expect(now, *device, (id, self.news.edition(), from));
        }
    }

    /// Notes that an older deed may concern more partners than it did.
    pub fn note_again(&mut self, plan: &Plan, id: DeedId) {
        self.news.add(plan, id, None);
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

    /// The partners who have said that they have had all that we hold for them, and others who have their latest moves.
    pub fn served(&self) -> impl Iterator<Item = DeviceId> {
        let served = self.partners.iter().filter(|(_, it)| it.has == Some(self.news.edition()));
        served.map(|(contact, _)| contact.device).chain(self.receipts.reached())
    }

    pub fn handle(&mut self, now: Time, plan: &Plan, from: Contact, word: PlanWord) -> Arrival {
        let Some(partner) = self.partners.get_mut(&from) else { return Arrival::default() };
        // What it did not want has been passed over.
        partner.has.take_if(|_| word.keeps > partner.keeps);
        partner.keeps = word.keeps;
        if matches!(word.says, PlanSaying::Ask(..) | PlanSaying::Done(..))
            && let Some((_, bytes)) = partner.owes.take().filter(|(at, _)| now - *at <= PROMPT.0)
        {
            self.budget.refund(now, bytes);
        }
        match word.says {
            PlanSaying::Stir { edition, news, relies_on_you, sources } => {
                let earlier = partner.offers.replace(edition.max(partner.offers.unwrap_or(0)));
                if earlier <= Some(edition) {
                    partner.sources = Some(sources);
                }
                match self.pulls.get_mut(&from) {
                    Some(pull) if pull.edition >= edition => {}
                    Some(pull) => pull.extend(edition, news),
                    None => _ = self.pulls.insert(from, Pull::new(now, edition, earlier.and(news))),
                }
                return Arrival { deeds: Vec::new(), is_relied_on: relies_on_you };
            }
            PlanSaying::Done(edition, sources) => {
                partner.has = partner.has.max(Some(edition.min(self.news.edition())));
                partner.sources = Some(sources);
                partner.stir.take().map(|(at, _)| self.stirs.remove(&(at, from)));
                self.receipts.confirm(&from.device, |_, made| made <= edition);
                let terms = partner.terms;
                self.set_partner(now, from, terms);
            }
            PlanSaying::Ask(number, question) => {
                if let PlanQuestion::Compare(scope @ Scope::Of(..), ..) = &question {
                    partner.scope = Some(scope.clone());
                }
                if partner.question.replace((number, question)).is_none() {
                    self.askers[usize::from(partner.keeps > Keeps::Own)].push_back(from);
                }
            }
            PlanSaying::Answer(number, answer) => {
                let (wants, when) = (self.stance.of(partner), (now, is_a_member(&from)));
                let people = || self.partners.keys().map(|it| start_of(&it.device)).collect();
                let pull = self.pulls.get_mut(&from);
                let deeds =
                    pull.and_then(|it| it.take(when, (plan, &wants), people, (number, answer)));
                self.fetches_at = if deeds.is_some() { now } else { self.fetches_at };
                return Arrival { deeds: deeds.unwrap_or_default(), is_relied_on: false };
            }
            PlanSaying::Delivered(_) if partner.terms.is_out => {}
            PlanSaying::Delivered(ids) => {
                for (id, device) in
                    ids.iter().filter_map(|id| Some((id, plan.get(id)?.act.moved()?)))
                {
                    self.receipts.confirm(device, |it, _| it == id);
                }
            }
        }
        Arrival::default()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.wakes_at
    }

    /// All that is to be sent now. A message counts `dearness` times against the budget.
    pub fn poll(&mut self, now: Time, plan: &Plan, dearness: usize) -> Vec<(Contact, Vec<u8>)> {
        let keeps = self.stance.keeps;
        let encode = |(to, says)| (to, wire::encode(&PlanWord { keeps, says }));
        let mut out = Vec::from_iter(self.ask(now, plan).into_iter().map(encode));
        for (to, ids) in self.receipts.take_owed() {
            out.extend(
                ids.chunks(LISTED).map(|it| encode((to, PlanSaying::Delivered(it.to_vec())))),
            );
        }
        let dearest = (MAX_EXTRA + OVERHEAD) * dearness;
        while self.budget.level(now) >= dearest {
            // Those who have begun are seen through before more are stirred, so that no question waits long.
            let has_stir = self.stirs.first().is_some_and(|(at, _)| *at <= now);
            let [own, more] = &mut self.askers;
            let asker = own.pop_front().or_else(|| {
                self.answers_next ^= true;
                (self.answers_next || !has_stir).then(|| more.pop_front())?
            });
            let next = match asker {
                Some(asker) => self.answer(plan, asker),
                None if has_stir => self.stir(now),
                None => break,
            };
            if let Some((to, word)) = next.map(encode) {
                let bytes = word.len() + OVERHEAD;
                self.budget.take(now, bytes * dearness);
                let owes = (dearness == 1).then_some((now, bytes - bytes / PROMPT.1));
                self.partners.entry(to).and_modify(|it| it.owes = owes);
                out.push((to, word));
            }
        }
        let answering = self.askers.iter().any(|it| !it.is_empty()).then_some(now);
        let giving = self.stirs.first().map(|it| it.0).into_iter().chain(answering);
        let all = giving.chain(self.pulls.values().map(|it| it.due));
        self.wakes_at = all.min().map(|at| at.max(now + ms(20)));
        out
    }

    fn ask(&mut self, now: Time, plan: &Plan) -> Vec<(Contact, PlanSaying)> {
        let mut due = Vec::from_iter(self.pulls.iter_mut().filter(|(_, it)| it.due <= now));
        due.sort_by_key(|(_, pull)| pull.due);
        let (mut out, mut over) = (Vec::new(), Vec::new());
        for (contact, pull) in due {
            if pull.asked.is_none() {
                if pull.fetches_next(plan) {
                    if now < self.fetches_at {
                        continue;
                    }
                    self.fetches_at = now + FETCH_ALONE;
                }
                let Some(question) = pull.next(plan, &self.stance.of(&self.partners[contact]))
                else {
                    out.push((
                        *contact,
                        PlanSaying::Done(pull.edition, self.stance.sources_for(contact)),
                    ));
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
            out.push((*contact, PlanSaying::Ask(*number, question.clone())));
        }
        over.iter().for_each(|it| _ = self.pulls.remove(it));
        out
    }

    fn stir(&mut self, now: Time) -> Option<(Contact, PlanSaying)> {
        let (_, to) = self.stirs.pop_first()?;
        let partner = self.partners.get_mut(&to)?;
        let (at, tries) = partner.stir.as_mut()?;
        (*at, *tries) = (now + wait(*tries), *tries + 1);
        self.stirs.insert((*at, to));
        let news = partner.has.filter(|has| self.news.reaches(*has)).and_then(|has| {
            let hearer = partner.hearer(to);
            let mut ids = BTreeSet::new();
            let mut all = self.news.since(has, &hearer).flatten();
            all.all(|id| !ids.insert(id) || ids.len() <= LISTED).then(|| Vec::from_iter(ids))
        });
        let (edition, sources) = (self.news.edition(), self.stance.sources_for(&to));
        let relies_on_you = partner.terms.is_relied_on;
        Some((to, PlanSaying::Stir { edition, news, relies_on_you, sources }))
    }

    fn answer(&mut self, plan: &Plan, to: Contact) -> Option<(Contact, PlanSaying)> {
        let partner = self.partners.get_mut(&to)?;
        let ((number, question), is_out) = (partner.question.take()?, partner.terms.is_out);
        let answer = match question {
            PlanQuestion::Compare(scope, span, theirs) => {
                let scope = if is_out { Scope::Of(to.device, Vec::new()) } else { scope };
                let all = span.ids(plan, &scope);
                if sum(&all) == theirs {
                    PlanAnswer::Ids(Vec::new())
                } else if all.len() <= LISTED || !span.can_be_cut() {
                    PlanAnswer::Ids(all.into_iter().take(LISTED).collect())
                } else {
                    PlanAnswer::Parts(span.parts(&all).map(|(_, sum)| sum).collect())
                }
            }
            PlanQuestion::Fetch(ids) => {
                let may_have = |it: &&Deed| match &it.act {
                    Act::Move { subject, .. } | Act::Enrolment { subject, .. } => {
                        !is_out || subject.device == to.device
                    }
                    _ => true,
                };
                let deeds = ids.iter().take(FETCHED).map(|id| plan.get(id).filter(may_have));
                let deeds = deeds.map(|deed| deed.map(wire::encode).unwrap_or_default());
                let mut room = MAX_EXTRA - 16;
                let fits =
                    |it: &Vec<u8>| room.checked_sub(it.len() + 2).map(|it| room = it).is_some();
                PlanAnswer::Deeds(deeds.take_while(fits).map(ByteBuf::from).collect())
            }
        };
        Some((to, PlanSaying::Answer(number, answer)))
    }
}

impl Stance {
    fn of<'a>(&'a self, partner: &Partner) -> Wants<'a> {
        Wants { own: &self.own, keeps: self.keeps, it_keeps: partner.keeps }
    }

    fn sources_for(&self, partner: &Contact) -> Sources {
        if is_a_member(partner) { self.sources.clone() } else { Vec::new() }
    }
}

impl Partner {
    fn hearer(&self, contact: Contact) -> Hearer<'_> {
        Hearer { contact, keeps: self.keeps, scope: self.scope.as_ref(), is_out: self.terms.is_out }
    }
}

fn is_a_member(contact: &Contact) -> bool {
    matches!(contact.way, Way::Seat(..))
}

fn wait(tries: u32) -> Duration {
    Retry::wait(PATIENCE[0], tries).min(PATIENCE[1])
}
