//! A gateway whose rig, source or far network does not do as it was told.

use std::net::UdpSocket;

use super::*;
use crate::sound::pcm;

/// Stands in for a `rigctld` whose key cannot be read, and notes its orders.
struct BlindRig {
    address: String,
    orders: Arc<Mutex<Vec<String>>>,
}

impl BlindRig {
    /// `kind` is Hamlib's number for the kind of key.
    fn start(kind: u8) -> Self {
        Self::slow(kind, Duration::ZERO)
    }

    /// It takes so long to say that it has let go.
    fn slow(kind: u8, delay: Duration) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let it =
            Self { address: listener.local_addr().unwrap().to_string(), orders: Arc::default() };
        let orders = it.orders.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                for line in BufReader::new(&client).lines().map_while(Result::ok) {
                    let answer = match &*line {
                        "\\chk_vfo" => "0\n".into(),
                        "+\\dump_state" => format!("1\nptt_type={kind:#x}\ndone\nRPRT 0\n"),
                        "t" => "RPRT -4\n".into(),
                        _ => "RPRT 0\n".to_owned(),
                    };
                    let delay = delay * u32::from(line == "T 0");
                    orders.lock().unwrap().push(line);
                    thread::sleep(delay);
                    let _ = (&client).write_all(answer.as_bytes());
                }
            }
        });
        it
    }

    fn count(&self, order: &str) -> usize {
        self.orders.lock().unwrap().iter().filter(|it| *it == order).count()
    }
}

impl Rig {
    /// Behind the gateway's back, as an order that was held up on its way would.
    fn set_key(&self, state: u8) {
        assert_eq!(self.ask(&format!("T {state}")), "RPRT 0");
    }
}

impl Gateway {
    /// The id of its keyer's process.
    fn keyer(&self) -> Option<i32> {
        let parent = format!("PPid:\t{}\n", self.process.child.id());
        fs::read_dir("/proc").unwrap().flatten().find_map(|it| {
            let status = fs::read_to_string(it.path().join("status")).ok()?;
            let is_it = status.contains(&parent) && status.starts_with("Name:\tmuster\n");
            it.file_name().to_str()?.parse().ok().filter(|_| is_it)
        })
    }
}

pub fn until_listeners_are(device: &Device, count: usize) {
    eventually(|| {
        (device.ask(&["status"])["calls"][0]["listeners"].as_array()?.len() == count).then_some(())
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_key_that_goes_down_unwanted_is_let_go() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    let (_anns, ticket) = ops(&ann);
    let gateway = Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
    say_tune(&ann, "Ops");
    gateway.becomes("idle");
    rig.until(false);
    rig.set_key(1);
    rig.until(false);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_key_that_comes_up_during_talk_is_reported_and_pressed_again() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    let (_anns, ticket) = endless_talk(&ann);
    let gateway = Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
    gateway.becomes("transmitting");
    rig.set_key(0);
    rig.until(true);
    for condition in ["failed", "working"] {
        gateway.until(|it| it["part"] == "radio" && it["condition"] == condition);
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_gateway_that_has_timed_out_is_no_listener() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    let (_anns, ticket) = endless_talk(&ann);
    let args = [&ticket, "--timeout", "1", "--rigctld", &rig.address];
    let gateway = Gateway::start(&radio, &args, 0.0);
    gateway.becomes("timed_out");
    until_listeners_are(&ann, 0);
}

#[test]
fn the_data_input_is_keyed_only_where_the_rig_has_one_and_the_sound_is_on_it() {
    let (two_inputs, cm108) = (5, 6);
    for (kind, options, order) in [
        (two_inputs, &[][..], "T 3"),
        (two_inputs, &["--input", "mic"], "T 1"),
        (cm108, &[], "T 1"),
    ] {
        let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), BlindRig::start(kind));
        let (_anns, ticket) = endless_talk(&ann);
        let args = [&[&ticket, "--rigctld", &rig.address], options].concat();
        let _gateway = Gateway::start(&radio, &args, 0.0);
        let first = eventually(|| ["T 1", "T 3"].into_iter().find(|it| rig.count(it) > 0));
        assert_eq!(first, order);
    }
}

#[test]
fn a_key_that_cannot_be_read_has_not_failed_and_is_let_go_again_and_again() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), BlindRig::start(6));
    let (_anns, ticket) = ops(&ann);
    let gateway = Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
    eventually(|| {
        assert!(!radio.words(&["status"]).contains("Cannot work the radio"));
        (rig.count("t") >= 4 && rig.count("T 0") >= 4).then_some(())
    });
    assert!(!gateway.events.lock().unwrap().iter().any(|it| it["part"] == "radio"));
}

#[test]
fn the_serial_line_that_is_not_the_key_is_lowered_unless_it_powers_the_cable() {
    let library = Preload::of("serial");
    for (key, other, options) in
        [("rts", "dtr", &[][..]), ("dtr", "rts", &[]), ("rts", "dtr", &["--raise-other-line"])]
    {
        let [ann, radio] = ["Ann", "Radio"].map(Device::new);
        let (_anns, ticket) = endless_talk(&ann);
        let line = |name: &str| radio.home.with_file_name(name);
        fs::write(line(other), "").unwrap();
        let args = [&[&ticket, "--serial", "/dev/ptmx", "--ptt", key], options].concat();
        let mut command = library.under(Gateway::command(&radio, &args));
        command.env("SERIAL_LINES", line(""));
        let gateway = Gateway::spawn(command, 0.0);
        gateway.becomes("transmitting");
        assert_eq!([key, other].map(|it| line(it).exists()), [true, !options.is_empty()]);
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn each_transmission_of_a_source_that_pauses_is_one_of_its_own() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    let (_anns, ticket) = ops(&ann);
    let mut command = peer(&radio, &["gateway", &ticket, "--rigctld", &rig.address]);
    command.args(["--timeout", "4", "--mic", "-", "--speaker", "out.wav", "--rate", "8000"]);
    command.stdin(Stdio::piped());
    let mut gateway = Process::spawn(command);
    gateway.next("view");
    for _ in 0..3 {
        (0..2).for_each(|_| drop(gateway.next("hearing")));
        for lump in pcm(tune(8_000)).chunks(1_600).take(10) {
            thread::sleep(Duration::from_millis(100));
            gateway.child.stdin.as_ref().unwrap().write_all(lump).unwrap();
        }
        assert_eq!(gateway.next("radio")["state"], "receiving");
        assert_eq!(gateway.next("radio")["state"], "idle");
    }
    eventually(|| {
        (talk_rows(&ann).iter().filter(|row| row["name"] == "Radio").count() > 0).then_some(())
    });
    let frames = ann.ask(&["status"])["calls"][0]["speakers"][0]["frames"].as_u64().unwrap();
    assert!(frames > 140, "{frames}");
}

#[test]
fn an_rtp_gateway_is_a_listener_just_while_it_has_a_route_though_nobody_talks() {
    let ([ann, radio], library) = (["Ann", "Radio"].map(Device::new), Preload::of("route"));
    let ((_anns, ticket), far) = (ops(&ann), UdpSocket::bind("127.0.0.9:0").unwrap());
    let (to, cut) = (far.local_addr().unwrap().to_string(), radio.home.with_file_name("cut"));
    let mut command = library.under(peer(&radio, &["gateway", &ticket, "--rtp", &to]));
    command.args(["--rtp-listen", "127.0.0.1:0"]).env("NO_ROUTE", &cut);
    let _gateway = Process::spawn(command);
    until_listeners_are(&ann, 1);
    fs::write(&cut, "").unwrap();
    until_listeners_are(&ann, 0);
    fs::remove_file(&cut).unwrap();
    say_tune(&ann, "Ops");
    far.set_nonblocking(true).unwrap();
    (0..100).for_each(|_| _ = eventually(|| far.recv(&mut [0; 1_500]).ok()));
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_keyer_is_started_again_under_its_name_once_the_program_s_file_has_gone() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    let (_anns, ticket) = endless_talk(&ann);
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let usual = Gateway::command(&radio, &[&ticket, "--rigctld", &rig.address]);
    fs::hard_link(usual.get_program(), folder.path().join("muster")).unwrap();
    let mut command = Command::new(folder.path().join("muster"));
    command.args(usual.get_args());
    let gateway = Gateway::spawn(command, 0.0);
    gateway.becomes("transmitting");
    let keyer = || gateway.keyer();
    let first = eventually(keyer);
    drop(folder);
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(first), Signal::SIGKILL).unwrap();
    gateway.becomes("transmitting");
    assert_ne!(eventually(keyer), first);
}

#[test]
fn two_peers_on_bare_pipes_do_not_loop_through_radios_that_amplify() {
    let [ann, north, south] = ["Ann", "North", "South"].map(Device::new);
    let (_anns, ticket) = ops(&ann);
    let pipes = ["join", &ticket, "--mic", "-", "--speaker", "-", "--rate", "8000", "--json"];
    let both = [&north, &south].map(|device| Gateway::spawn(peer(device, &pipes), 0.0));
    until_listeners_are(&ann, 2);
    both[0].receive_tune();
    // In blocks that the first has aired.
    let (mut passed, mut last_sound) = (0, 0);
    while passed < 1_200 {
        thread::sleep(Duration::from_millis(5));
        for from in 0..2 {
            for (_, block) in std::mem::take(&mut *both[from].aired.lock().unwrap()) {
                passed += 1 - from;
                if block.iter().any(|pcm| *pcm > 1_000) {
                    last_sound = passed;
                    let louder =
                        block.iter().map(|pcm| (f32::from(*pcm) / 8_192.0).clamp(-0.9, 0.9));
                    both[1 - from].to_receive.lock().unwrap().extend(louder);
                }
            }
        }
    }
    muster_known::issue("Bare pipes can loop", "it still goes round", || {
        assert!(last_sound < 1_000, "it still goes round");
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_speaker_is_told_of_talk_that_a_busy_frequency_has_kept_off_the_air() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    let (mut anns, ticket) = ops(&ann);
    let gateway = Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
    until_listeners_are(&ann, 1);
    (0..30).for_each(|_| gateway.receive_tune());
    gateway.becomes("receiving");
    let _message = begin_tune(&ann);
    gateway.becomes("dropped");
    assert_eq!(anns.next("not_heard")["missed_by"][0]["name"], "Radio");
}

#[test]
fn a_gateway_that_wakes_airs_nothing_until_it_is_keyed_again() {
    let [ann, radio] = ["Ann", "Radio"].map(Device::new);
    let ((_anns, ticket), rig) = (endless_talk(&ann), BlindRig::slow(6, Duration::from_secs(1)));
    let gateway = Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
    eventually(|| gateway.sounds().pop());
    let releases = rig.count("T 0");
    gateway.process.signal(Signal::SIGSTOP);
    eventually(|| (rig.count("T 0") > releases).then_some(()));
    let (before, presses) = (gateway.sounds().len(), rig.count("T 1"));
    gateway.process.signal(Signal::SIGCONT);
    // One block may have been on its way out.
    eventually(|| (gateway.sounds().len() > before + 2).then_some(()));
    assert!(rig.count("T 1") > presses, "the radio got sound with its key up");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_speaker_is_told_of_waiting_talk_that_is_lost_with_the_gateway_or_its_rig() {
    for signal in [Some(Signal::SIGTERM), Some(Signal::SIGKILL), None] {
        let ([ann, radio], mut rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
        let (mut anns, ticket) = ops(&ann);
        let gateway = Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
        until_listeners_are(&ann, 1);
        (0..10).for_each(|_| gateway.receive_tune());
        gateway.becomes("receiving");
        let mut message = begin_tune(&ann);
        message.until("message", |it| it["state"] == "playing");
        // The tune, the 2 s in which any listener can be missed, and 3 s more.
        thread::sleep(Duration::from_millis(2_200 + 2_000 + 3_000));
        if let Some(signal) = signal {
            gateway.process.signal(signal);
        } else {
            gateway.to_receive.lock().unwrap().clear();
            eventually(|| gateway.sounds().pop());
            rig.daemon.child.kill().unwrap();
        }
        let lost_at = Instant::now();
        assert_eq!(anns.next("not_heard")["missed_by"][0]["name"], "Radio");
        assert!(lost_at.elapsed() < Duration::from_secs(15), "it was told only of stale talk");
    }
}

#[test]
fn a_gateway_does_not_key_while_the_last_one_s_keyer_may_still_let_go() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), BlindRig::start(6));
    let (_anns, ticket) = endless_talk(&ann);
    let start = || Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
    let mut first = start();
    first.becomes("transmitting");
    // With its orders kept open, that keyer outlives its gateway.
    let keyer = eventually(|| first.keyer());
    let orders = fs::File::options().write(true).open(format!("/proc/{keyer}/fd/0")).unwrap();
    first.process.signal(Signal::SIGTERM);
    first.process.exit();
    let second = start();
    eventually(|| radio.words(&["status"]).contains("still trying to let go").then_some(()));
    assert!(second.sounds().is_empty());
    drop(orders);
    second.becomes("transmitting");
}

/// A `say` that is not waited for, since it waits for the gateway.
pub fn begin_tune(device: &Device) -> Process {
    let tune = device.home.with_file_name("in.wav");
    crate::sound::save_tune(&tune);
    let mut say = device.run(&["say", tune.to_str().unwrap()]);
    say.next("message");
    say
}

/// Has Ann say two messages in a row to a gateway whose frequency is busy for so many `tunes`.
fn say_to_a_busy_gateway(tunes: usize, check: impl Fn(&Gateway, &mut Process)) {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    let (_anns, ticket) = ops(&ann);
    let gateway = Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
    until_listeners_are(&ann, 1);
    (0..tunes).for_each(|_| gateway.receive_tune());
    gateway.becomes("receiving");
    for mut say in [&ann; 2].map(begin_tune) {
        check(&gateway, &mut say);
    }
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_message_fails_if_its_only_listener_is_a_gateway_that_drops_it_later() {
    say_to_a_busy_gateway(40, |_, say| drop(say.fails(12, "unreachable")));
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_message_that_waits_at_a_gateway_is_said_once_it_is_aired() {
    say_to_a_busy_gateway(8, |gateway, say| {
        assert_eq!(say.exit(), 0);
        assert!(!gateway.sounds().is_empty(), "nothing has been aired");
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_message_fails_if_a_gateway_dies_in_the_first_second_for_which_it_waits() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    let (_anns, ticket) = ops(&ann);
    let start = || Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
    let gateway = start();
    until_listeners_are(&ann, 1);
    (0..10).for_each(|_| gateway.receive_tune());
    gateway.becomes("receiving");
    let long = ann.home.with_file_name("long.pcm");
    fs::write(&long, crate::sound::pcm(crate::sound::tune(16_000)).repeat(3)).unwrap();
    let mut say = ann.run(&["say", long.to_str().unwrap(), "--rate", "16000"]);
    let frames = || radio.ask(&["status"])["calls"][0]["speakers"][0]["frames"].as_u64();
    eventually(|| (frames() > Some(35)).then_some(()));
    gateway.process.signal(Signal::SIGKILL);
    say.until("message", |it| it["state"] == "waiting");
    let _gateway = start();
    say.fails(12, "unreachable");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs rigctld")]
fn a_message_is_said_though_the_gateway_at_which_it_waits_stalls() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), Rig::start());
    let (_anns, ticket) = ops(&ann);
    let gateway = Gateway::start(&radio, &[&ticket, "--rigctld", &rig.address], 0.0);
    until_listeners_are(&ann, 1);
    (0..6).for_each(|_| gateway.receive_tune());
    gateway.becomes("receiving");
    let mut say = begin_tune(&ann);
    thread::sleep(Duration::from_secs(5));
    gateway.process.signal(Signal::SIGSTOP);
    until_listeners_are(&ann, 0);
    thread::sleep(Duration::from_millis(300));
    gateway.process.signal(Signal::SIGCONT);
    assert_eq!(say.exit(), 0);
    assert!(!gateway.sounds().is_empty(), "nothing has been aired");
}

#[test]
fn a_gateway_whose_source_has_ended_still_keys() {
    let ([ann, radio], rig) = (["Ann", "Radio"].map(Device::new), BlindRig::start(6));
    let (_anns, ticket) = ops(&ann);
    let mut command = Gateway::command(&radio, &[&ticket, "--rigctld", &rig.address]);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
    let mut gateway = Process::adopt(command.spawn().unwrap());
    gateway.child.stdin.take().unwrap().write_all(&[0; 8_000]).unwrap();
    until_listeners_are(&ann, 1);
    thread::sleep(Duration::from_secs(1));
    let _message = begin_tune(&ann);
    eventually(|| (rig.count("T 1") > 0).then_some(()));
}
