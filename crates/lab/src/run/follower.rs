//! Every host but the first: it runs its share of the peers, and keeps them running when it loses
//! the first host.

use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use super::conductor::Caller;
use super::greeting::{self, HostWelcome, Mismatch};
use super::host::{HostReport, addressee};
use super::link::{HostConnection, Unacknowledged};
use super::records::LastSign;
use super::{MEETING_LIMIT, Run};
use crate::director::Directive;
use crate::network::NetworkChange;
use crate::say::remark;

const GREET_AGAIN: Duration = Duration::from_millis(50);
/// A step that takes longer than this to get here is logged at the time that it did.
const ON_TIME: Duration = Duration::from_millis(5);
/// A first host whose clock is further off than this has been started anew.
const CLOCK_SLIP: Duration = Duration::from_millis(50);

/// Plays until the first host says that the run is over, and hands in the records.
pub fn play(run: &Run) -> Result<()> {
    let arrival = run.arrival(LastSign::open(run.records.path())?.1);
    let welcome = meet(run, arrival)?;
    // Not before, or a forgotten `--resume` would cost the records and the homes.
    run.clear()?;
    let (pulse, _) = LastSign::open(run.records.path())?;
    let clock = welcome.clock;
    let mut host = run.host(clock)?;
    let mut welcome = Some(welcome);
    let (mut link, mut greeting) = (None::<HostConnection>, None::<Receiver<Result<HostWelcome>>>);
    let (mut outbox, mut received) = (Unacknowledged::default(), 0);
    let (mut heard_at, mut finished) = (clock.now(), false);

    while !(finished && (outbox.is_empty() || link.is_none())) {
        run.interrupt.check()?;
        if let Some(HostWelcome { stream, .. }) = welcome.take() {
            host.watch(&stream)?;
            link = Some(HostConnection::new(stream, clock.now())?);
        }
        host.wait(None)?;
        while let Some(report) = host.poll_report() {
            finished |= matches!(report, HostReport::Finished(_));
            outbox.push(report);
        }
        pulse.beat(clock.now())?;
        let Some(open_link) = &mut link else {
            let silence = clock.now() - heard_at;
            if silence > run.scenario.duration + MEETING_LIMIT {
                bail!("the first host has been silent for {} s", silence.as_secs());
            }
            let answers = greeting.get_or_insert_with(|| keep_greeting(run, arrival));
            welcome = answers.try_recv().ok().transpose()?;
            if let Some(welcome) = &welcome {
                let (ours, theirs) = (clock.now(), welcome.clock.now());
                let in_step = (ours - theirs).max(theirs - ours) < welcome.error + CLOCK_SLIP;
                ensure!(
                    if received == 0 { in_step } else { welcome.under_way },
                    "the first host has begun another run"
                );
                greeting = None;
            }
            continue;
        };

        let (commands, open) = open_link.receive(clock.now(), &mut outbox);
        for (given, command) in commands {
            received += 1;
            let subject = match command {
                Directive::Network(NetworkChange::Cut(peer) | NetworkChange::Mend(peer)) => {
                    Some(peer)
                }
                _ => addressee(&command),
            };
            let own = subject.filter(|&peer| run.layout.host(peer) == run.index);
            if let Some(peer) = own.filter(|_| clock.now() - given > ON_TIME) {
                outbox.push(HostReport::Late(peer, given, clock.now()));
            }
            host.execute(command)?;
        }
        open_link.send(clock.now(), &outbox, received);
        heard_at = open_link.heard_at();
        if !open {
            link = None;
        }
    }
    let site = host.site().clone();
    drop(host);
    greeting::hand_in(&site, run.name(), run.index)
        .context("the first host did not take the records, which are still here")
}

fn meet(run: &Run, arrival: Caller) -> Result<HostWelcome> {
    let first_host = run.layout.first_host();
    remark!("Waiting for the first host, at {first_host}.");
    let (answers, limit) = (keep_greeting(run, arrival), muster_node::now() + MEETING_LIMIT);
    let welcome = loop {
        run.interrupt.check()?;
        ensure!(muster_node::now() < limit, "{first_host} did not answer in {MEETING_LIMIT:?}");
        if let Ok(welcome) = answers.recv_timeout(GREET_AGAIN) {
            break welcome?;
        }
    };
    match (welcome.under_way, run.resume) {
        (true, false) => bail!("the run has begun: add --resume to return to it"),
        (false, true) => bail!("the first host has no run to resume"),
        _ => remark!("In touch. The clocks agree to within {} µs.", welcome.error.as_micros()),
    }
    Ok(welcome)
}

/// Greets the first host until it answers.
fn keep_greeting(run: &Run, arrival: Caller) -> Receiver<Result<HostWelcome>> {
    let (answer, answers) = mpsc::channel();
    let (layout, name) = (run.layout.clone(), run.name());
    thread::spawn(move || {
        loop {
            match greeting::greet(&layout, name, arrival) {
                Err(error) if !error.is::<Mismatch>() => thread::sleep(GREET_AGAIN),
                outcome => return answer.send(outcome),
            }
        }
    });
    answers
}
