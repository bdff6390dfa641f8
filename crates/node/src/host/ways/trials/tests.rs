use muster_link::Hails;

use super::*;

const TICK: Duration = ms(10);

/// A host whose hails are answered a tick later, by the ways that `works` lets through.
struct Host {
    trials: Trials,
    now: Time,
    unanswered: Unanswered,
    elsewhere: Vec<SocketAddr>,
    spares: BTreeMap<SpareId, SendFrom>,
    replies: Vec<(Way, SocketAddr, Vec<u8>)>,
    hails: usize,
    news: Vec<Step>,
}

fn at(host: u8) -> SocketAddr {
    ([198, 51, 100, host], 7_460).into()
}

impl Host {
    /// With so many interfaces, numbered from 1, and so many members who are silent.
    fn new(interfaces: u8, silent: u8) -> Self {
        let interface = |n: u8| {
            let (ip, mask) = ([10, n, 0, 2].into(), [255, 255, 255, 0].into());
            Interface { name: format!("eth{n}"), ip, mask, index: n.into(), shared: true }
        };
        let now = Time::default() + ms(100_000);
        let mut trials = Trials::new(Ipv6Addr::UNSPECIFIED.into(), Random::from_seed([1; 32]));
        trials.set_interfaces(now, &Vec::from_iter((1..=interfaces).map(interface)));
        let unanswered =
            Unanswered { awaited: (1..=silent).map(at).collect(), ..Default::default() };
        let (elsewhere, spares, replies, hails, news) = Default::default();
        Self { trials, now, unanswered, elsewhere, spares, replies, hails, news }
    }

    /// `works` is given the spare port's interface, or `None` for the host's own port.
    fn run(&mut self, millis: u64, mut works: impl FnMut(Option<u32>, SocketAddr) -> bool) {
        for _ in 0..millis / 10 {
            self.now = self.now + TICK;
            for (way, from, reply) in std::mem::take(&mut self.replies) {
                self.trials.handle_datagram(self.now, way, from, &reply);
            }
            if self.trials.is_due(self.now) {
                self.trials.handle_round(self.now, &self.unanswered, |_| &self.elsewhere);
            }
            while let Some(step) = self.trials.poll_step() {
                match step {
                    Step::Open(id, source) => _ = self.spares.insert(id, source),
                    Step::Close(id) => _ = self.spares.remove(&id),
                    Step::Send(way, Transmit { to, bytes }) => {
                        self.hails += 1;
                        if works(self.interface_of(way), to) {
                            let reply = Hails::default().reply(self.now, at(0), &bytes).unwrap();
                            self.replies.push((way, to, reply.bytes));
                        }
                    }
                    Step::TieSource(_) => {}
                    news => self.news.push(news),
                }
            }
        }
    }

    fn interface_of(&self, way: Way) -> Option<u32> {
        let Way::Spare(id) = way else { return None };
        Some(self.spares[&id].interface)
    }

    fn way_to(&mut self, host: u8) -> Option<u32> {
        let way = self.trials.route(self.now, at(host));
        self.interface_of(way)
    }
}

#[test]
fn while_all_is_well_nothing_is_sent_and_nothing_wakes() {
    let mut host = Host::new(3, 0);
    host.run(60_000, |_, _| true);
    assert_eq!((host.hails, host.spares.len(), host.trials.poll_timeout()), (0, 0, None));
}

#[test]
fn a_neighbour_who_only_ignores_knocks_is_hailed_once_a_minute() {
    let mut host = Host::new(3, 0);
    host.unanswered.knocked = vec![at(1)];
    host.run(170_000, |_, _| true);
    assert_eq!((host.hails, host.trials.opened), (3, 0));
}

#[test]
fn out_of_range_the_cost_is_small_and_does_not_grow_with_the_call() {
    for (interfaces, silent, most) in [(1, 1, 0.5), (1, 60, 1.0), (2, 1, 4.1), (4, 60, 8.1)] {
        let mut host = Host::new(interfaces, silent);
        host.run(60_000, |_, _| false);
        let before = host.hails;
        host.run(100_000, |_, _| false);
        let rate = (host.hails - before) as f32 / 100.0;
        assert!(rate <= most && host.spares.len() <= 16, "{interfaces}, {silent}: {rate}");
    }
}

#[test]
fn the_end_of_an_outage_moves_nothing_though_a_hail_is_lost_and_leaves_no_port_open() {
    let (mut host, mut own) = (Host::new(2, 1), 0);
    host.run(5_000, |_, _| false);
    for _ in 0..300 {
        host.run(10, |way, _| way.is_some() || (own += 1, own > 2).1);
        assert_eq!(host.way_to(1), None);
    }
    assert!(host.news.iter().any(|it| matches!(it, Step::Reached(_))));
    host.unanswered.awaited.clear();
    host.run(4_000, |_, _| true);
    assert_eq!((host.spares.len(), host.trials.poll_timeout()), (0, None));
}

#[test]
fn a_new_port_is_taken_for_everybody_and_left_once_the_own_one_works() {
    let mut host = Host::new(1, 60);
    host.run(3_000, |way, _| way.is_some());
    assert!((1..=60).all(|it| host.way_to(it) == Some(0)));
    host.unanswered.awaited.clear();
    host.run(10_000, |_, _| true);
    assert!((1..=60).all(|it| host.way_to(it).is_none()) && host.spares.is_empty());
}

#[test]
fn the_one_interface_that_leads_there_is_found_and_left_when_it_goes() {
    let mut host = Host::new(4, 1);
    host.run(2_000, |way, _| way == Some(4));
    assert_eq!(host.way_to(1), Some(4));
    host.trials.set_interfaces(host.now, &[]);
    assert_eq!(host.way_to(1), None);
}

#[test]
fn a_way_that_fails_just_after_it_has_answered_is_replaced_as_soon() {
    let mut host = Host::new(2, 1);
    host.run(100, |_, _| true);
    let silent = std::mem::take(&mut host.unanswered);
    host.run(300, |_, _| true);
    host.unanswered = silent;
    host.run(700, |way, _| way == Some(2));
    assert_eq!(host.way_to(1), Some(2));
}

#[test]
fn no_other_interface_is_taken_where_the_systems_choice_works() {
    let mut host = Host::new(2, 1);
    host.run(3_000, |way, _| way.is_some());
    assert_eq!(host.way_to(1), Some(0));
    assert!(matches!(host.news[0], Step::ReleaseSource(_)));
}

#[test]
fn a_neighbours_other_address_is_told_only_if_the_first_is_silent_and_it_answers() {
    for (first, other) in [(true, true), (false, false), (false, true)] {
        let mut host = Host::new(1, 1);
        host.elsewhere = vec![at(9)];
        host.run(1_000, |_, to| if to == at(9) { other } else { first });
        let is_told = host.news.iter().any(|it| matches!(it, Step::Found(to) if *to == at(9)));
        assert_eq!(is_told, !first && other);
    }
}

#[test]
fn a_copied_reply_from_another_address_or_by_another_way_moves_nothing() {
    for copy in [|(way, _)| (way, at(66)), |(_, from)| (Way::Own, from)] {
        let mut host = Host::new(2, 1);
        for _ in 0..1_000 {
            host.run(10, |way, to| way.is_some() && to == at(1));
            for (way, from, _) in &mut host.replies {
                (*way, *from) = copy((*way, *from));
            }
            assert_eq!((host.way_to(1), host.way_to(66), host.news.len()), (None, None, 0));
        }
    }
}
