//! The page's server, as other programs on the machine meet it. Browsers are in `web/tests`.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;

use serde_json::{Value, json};
use tungstenite::{ClientRequestBuilder, WebSocket};

use crate::support::{Device, Process, call_of, enrolled, eventually};

pub struct Page {
    host: String,
    key: String,
    proof: String,
}

impl Page {
    pub fn of(device: &Device) -> Self {
        Self::at(device.ask(&["page"])["address"].as_str().unwrap())
    }

    fn at(address: &str) -> Self {
        let (host, secret) = address.strip_prefix("http://").unwrap().split_once("/#").unwrap();
        let (key, proof) = secret.split_once('.').unwrap();
        Self { host: host.into(), key: key.into(), proof: proof.into() }
    }

    /// The head of the response to a request with these headers.
    fn get(&self, path: &str, headers: &str) -> String {
        let mut stream = TcpStream::connect(&self.host).unwrap();
        stream.write_all(format!("GET {path} HTTP/1.1\r\n{headers}\r\n").as_bytes()).unwrap();
        let lines = BufReader::new(stream).lines().map(Result::unwrap);
        lines.take_while(|line| !line.is_empty()).collect::<Vec<_>>().join("\n")
    }

    pub fn watch(&self) -> WebSocket<TcpStream> {
        self.open("scene")
    }

    pub fn open(&self, path: &str) -> WebSocket<TcpStream> {
        let request =
            ClientRequestBuilder::new(format!("ws://{}/{path}", self.host).parse().unwrap())
                .with_header("Origin", format!("http://{}", self.host))
                .with_sub_protocol(&self.key);
        let stream = TcpStream::connect(&self.host).unwrap();
        stream.set_read_timeout(Some(crate::support::PATIENCE)).unwrap();
        let mut socket = tungstenite::client(request, stream).unwrap().0;
        assert_eq!(socket.read().unwrap().to_text().unwrap(), self.proof);
        socket
    }
}

pub fn scene(socket: &mut WebSocket<TcpStream>, test: impl Fn(&Value) -> bool) -> Value {
    let read = || serde_json::from_slice::<Value>(&socket.read().unwrap().into_data()).unwrap();
    std::iter::repeat_with(read).map(|word| word["scene"].clone()).find(test).unwrap()
}

/// A person's `call` or `join`, whose browser only notes its arguments in the file returned.
fn with_browser(device: &Device, args: &[&str]) -> (Command, PathBuf) {
    let (script, noted) = (device.home.with_file_name("b"), device.home.with_file_name("noted"));
    let mut command = device.command(args);
    command.args(["--name", device.name, "--listen", "127.0.0.1:0"]);
    // Written by another process: a file that this one had open could not be run just yet.
    let write = r#"printf '#!/bin/sh\necho "$@" > %s\n' "$1" > "$0" && chmod +x "$0""#;
    assert!(
        Command::new("sh").args(["-c", write]).args([&script, &noted]).status().unwrap().success()
    );
    command.env("BROWSER", script).env("ALSA_CONFIG_PATH", "/dev/null");
    (command, noted)
}

/// The file that the browser was given, and the page that it leads to.
fn opened(noted: &PathBuf) -> (String, Page) {
    let argument =
        eventually(|| Some(fs::read_to_string(noted).ok()?.strip_suffix('\n')?.to_owned()));
    let lead = fs::read_to_string(&argument).unwrap();
    (argument, Page::at(lead.split_once("url=").unwrap().1.split_once('"').unwrap().0))
}

#[test]
fn a_socket_needs_the_key_and_the_page_s_own_host_and_origin() {
    let ann = Device::new("Ann");
    let _caller = ann.call(&[]);
    let page = Page::of(&ann);
    assert!(page.host.starts_with("127.0.0.1:"));
    let host = format!("Host: {}\r\n", page.host);
    let origin = format!("Origin: http://{}\r\n", page.host);
    let key = |key: &str| format!("Sec-WebSocket-Protocol: {key}\r\n");
    let rebound = host.replace("127.0.0.1", "rebound.example");
    for path in ["/scene", "/sound"] {
        let status = |headers: [&str; 3]| {
            let upgrade = "Upgrade: websocket\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";
            page.get(path, &(headers.concat() + upgrade))[9..12].to_owned()
        };
        assert_eq!(status([&host, &origin, &key(&page.key)]), "101");
        for wrong in [String::new(), key(""), key(&page.key[..31]), key(&page.proof)] {
            assert_eq!(status([&host, &origin, &wrong]), "403");
        }
        for wrong in ["", "Origin: null\r\n", "Origin: http://127.0.0.1:1\r\n"] {
            assert_eq!(status([&host, wrong, &key(&page.key)]), "403");
        }
        for wrong in ["", &rebound] {
            assert_eq!(status([wrong, &origin, &key(&page.key)]), "403");
        }
        assert!(page.get(path, &host).contains("404"));
    }
    assert!(page.get("/", &rebound).contains("403"));
    assert!(page.get("/../identity", &host).contains("404"));
    let head = page.get("/", &host);
    assert!(head.contains("default-src 'none'") && head.contains("frame-ancestors 'none'"));
}

#[test]
fn idle_and_garbled_connections_keep_nobody_out() {
    let ann = Device::new("Ann");
    let _caller = ann.call(&[]);
    let page = Page::of(&ann);
    let mut watching = page.watch();
    let _idle: Vec<_> = (0..100).map(|_| TcpStream::connect(&page.host).unwrap()).collect();
    for junk in [vec![0xff; 100], b"GET /".repeat(20_000)] {
        let mut stream = TcpStream::connect(&page.host).unwrap();
        let _ = (stream.write_all(&junk), stream.read_to_end(&mut Vec::new()));
    }
    assert_eq!(scene(&mut page.watch(), |_| true)["me"], "Ann");
    ann.ask(&["leave"]);
    assert_eq!(scene(&mut watching, |s| !s["ending"].is_null())["ending"]["headline"], "Hung up");
}

#[test]
fn the_browser_is_given_a_private_file_and_never_the_key() {
    let ann = Device::new("Ann");
    let (command, noted) = with_browser(&ann, &["call"]);
    let mut caller = Process::unread(command);
    let (argument, page) = opened(&noted);
    assert!(!argument.contains(&page.key));
    assert_eq!(fs::metadata(&argument).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(scene(&mut page.watch(), |_| true)["me"], "Ann");
    let mut output = BufReader::new(caller.child.stdout.take().unwrap());
    let mut printed = String::new();
    // It has a ticket to print only once its disk has the call.
    while !printed.contains("muster join") && output.read_line(&mut printed).unwrap() > 0 {}
    ann.ask(&["leave"]);
    assert_eq!(caller.exit(), 0);
    output.read_to_string(&mut printed).unwrap();
    assert!(printed.contains("muster join") && !printed.contains(&page.key));
    assert!(!fs::exists(argument).unwrap());
}

#[test]
fn the_page_of_a_running_peer_can_be_opened_again() {
    let ann = Device::new("Ann");
    let (with, noted) = with_browser(&ann, &[]);
    let open = || {
        let browser = with.get_envs().filter_map(|(name, value)| Some((name, value?)));
        ann.command(&["page", "--open"]).envs(browser).output().unwrap()
    };
    assert!(!open().status.success());
    let _up = ann.up(&[]);
    assert!(open().stdout.is_empty());
    assert_eq!(scene(&mut opened(&noted).1.watch(), |_| true)["me"], "Ann");
}

#[test]
fn a_script_s_peer_opens_no_window() {
    let ann = Device::new("Ann");
    let (command, noted) = with_browser(&ann, &["call"]);
    let mut caller = Process::spawn(command);
    caller.ticket();
    caller.next("hearing");
    assert!(!noted.exists() && !ann.home.join("run/page.html").exists());
}

#[test]
fn status_counts_only_the_listeners_who_report_hearing() {
    let devices = ["Ann", "Bob", "Cy"].map(Device::new);
    let [_ann, bob, cy] = call_of(&devices);
    let call = |at: usize| devices[at].ask(&["status"])["calls"][0].clone();
    eventually(|| devices[0].words(&["status"]).contains("Heard by 2 of 2.").then_some(()));
    eventually(|| (call(0)["safety_codes"][0] == call(1)["safety_codes"][0]).then_some(()));
    assert_eq!(call(0)["safety_codes"][0]["code"].as_str().unwrap().len(), 35);
    drop((bob, cy));
    eventually(|| (call(0)["heard_by"] == json!(0)).then_some(()));
}

#[test]
fn the_page_marks_every_member_and_warns_of_a_revoked_one() {
    let office = crate::organisation::Office::new("name,callsign,channels\nAnn,A1,\nSam,S1,");
    let (ann, sam, guest) = (office.member("A1"), office.member("S1"), Device::new("Sam (S1)"));
    let (_call, ticket) = ann.call(&[]);
    let _others = [sam.join(&ticket), guest.join(&ticket)];
    let mut socket = Page::of(&ann).watch();
    let marks = |scene: &Value| {
        Value::from_iter((0..3).map(|at| scene["calls"][0]["people"][at]["marks"][0].clone()))
    };
    let shown =
        scene(&mut socket, |scene| marks(scene) == json!(["verified", "verified", "guest"]));
    assert_eq!(shown["calls"][0]["people"][1]["name"], "Sam (S1)");

    // Ann's yes is no majority without the guest's.
    ann.ask(&["notice", &office.revoke("S1")]);
    let shown = scene(&mut socket, |scene| marks(scene) == json!(["verified", "revoked", "guest"]));
    assert!(shown["notices"].to_string().contains("(S1) is still in this call"), "{shown}");
    let told = ["(S1) is still in this call. It cannot hear you", "Its card is revoked"];
    let shown = scene(&mut Page::of(&guest).watch(), |scene| {
        told.iter().all(|words| scene.to_string().contains(words))
    });
    assert!(shown["calls"][0]["people"].to_string().contains(r#"["revoked""#), "{shown}");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ALSA")]
fn a_page_that_is_closed_leaves_no_microphone_open_now_or_later() {
    let [ann, bob] = enrolled([("Ann", "A1", ""), ("Bob", "B1", "")]);
    let (mut bobs, address) = bob.up(&[]);
    let mut up = ann.command(&["up", "--listen", "127.0.0.1:0", "--via", &address]);
    up.env("ALSA_CONFIG_PATH", ann.null_sound_card());
    let mut anns = Process::spawn(up);
    anns.next("started");
    let page = Page::of(&ann);
    let act = |acts: &[Value]| {
        let mut socket = page.watch();
        acts.iter().for_each(|act| socket.send(act.to_string().into()).unwrap());
        socket
    };
    let shows = |state: &str| {
        let is_so = |scene: &Value| scene["button"]["state"] == state;
        eventually(|| is_so(&scene(&mut page.watch(), |_| true)).then_some(()))
    };
    // The peer has dealt with a page by the time that it closes its own end.
    let close = |socket: WebSocket<TcpStream>| {
        socket.get_ref().shutdown(std::net::Shutdown::Write).unwrap();
        std::io::copy(&mut socket.get_ref(), &mut std::io::sink()).unwrap();
    };

    close(act(&[json!({"ring": "B1"})]));
    bobs.until("ring", |ring| ring["state"] == "ringing");
    bob.ask(&["answer"]);
    anns.until("ring", |ring| ring["state"] == "answered");
    shows("muted");

    let socket = act(&[json!("open"), json!("release")]);
    shows("open");
    close(socket);
    shows("muted");

    bob.ask(&["leave"]);
    anns.next("ended");
    let _ringing = bob.run(&["ring", "A1"]);
    anns.until("ring", |ring| ring["state"] == "ringing");
    let socket = act(&[json!({"dial": {"answer": null}})]);
    shows("open");
    close(socket);
    shows("muted");
}

#[test]
fn a_handset_whose_process_is_stopped_can_be_removed() {
    let ann = Device::new("Ann");
    let mut anns = Process::spawn(with_browser(&ann, &["up", "--no-discovery"]).0);
    anns.next("started");
    let mut socket = Page::of(&ann).open("settings");
    let mut act = |act: Value| {
        socket.send(act.to_string().into()).unwrap();
        let read = || serde_json::from_slice::<Value>(&socket.read().unwrap().into_data()).unwrap();
        std::iter::repeat_with(read).find(|it| it["state"].is_null()).unwrap()
    };
    let id = act(json!({"add_handset": "Hal"}))["pairing"]["id"].take();
    let threads = fs::read_dir(format!("/proc/{}/task", anns.child.id())).unwrap().flatten();
    let mut children = threads.flat_map(|it| fs::read_to_string(it.path().join("children")));
    let handset =
        nix::unistd::Pid::from_raw(children.find_map(|it| it.trim().parse().ok()).unwrap());
    nix::sys::signal::kill(handset, nix::sys::signal::Signal::SIGSTOP).unwrap();
    let remove = json!({"remove_handset": id});
    let loss = act(remove.clone())["loss"].take();
    assert!(loss.as_str().unwrap().contains("does not answer"), "{loss}");
    assert_eq!(act(json!({"anyway": [remove, loss]})), json!({"restarting": false}));
    assert!(nix::sys::signal::kill(handset, None).is_err());
    assert!(!ann.home.join("handsets").join(id.as_str().unwrap()).exists());
}

#[test]
fn a_handset_that_hangs_as_its_laptop_stops_is_not_blamed_on_the_disk() {
    let ann = Device::new("Ann");
    let mut anns = Process::spawn(with_browser(&ann, &["up", "--no-discovery"]).0);
    anns.next("started");
    let mut socket = Page::of(&ann).open("settings");
    socket.send(json!({"add_handset": "Hal"}).to_string().into()).unwrap();
    while !socket.read().unwrap().into_text().unwrap().contains("pairing") {}
    let threads = fs::read_dir(format!("/proc/{}/task", anns.child.id())).unwrap().flatten();
    let mut children = threads.flat_map(|it| fs::read_to_string(it.path().join("children")));
    let handset =
        nix::unistd::Pid::from_raw(children.find_map(|it| it.trim().parse().ok()).unwrap());
    nix::sys::signal::kill(handset, nix::sys::signal::Signal::SIGSTOP).unwrap();
    anns.signal(nix::sys::signal::Signal::SIGTERM);
    let status = anns.exit();
    let is_left = nix::sys::signal::kill(handset, nix::sys::signal::Signal::SIGKILL).is_ok();
    assert_eq!((status, is_left), (0, false));
}

#[test]
fn end_shift_asks_before_it_leaves_a_roll_call_that_nobody_can_be_told_is_over() {
    for is_alone in [true, false] {
        let [ann, bob] = enrolled([("Ann", "A-1", "OPS"), ("Bob", "B-2", "OPS")]);
        let mut anns = Process::spawn(with_browser(&ann, &["up", "--no-discovery"]).0);
        let address = anns.next("started")["listen"].as_str().unwrap().to_owned();
        let bobs = bob.up(&["--via", &address]).0;
        anns.until("view", |it| it["members"].as_array().unwrap().len() == 2);
        ann.ask(&["roll-call"]);
        let call = || ann.ask(&["status"])["calls"][0].take();
        eventually(|| (call()["roll_calls"][0]["got"] == 1).then_some(()));
        if is_alone {
            bobs.signal(nix::sys::signal::Signal::SIGKILL);
            eventually(|| (call()["phase"] == "cut_off").then_some(()));
        }
        let mut socket = Page::of(&ann).open("settings");
        socket.send(json!("end_shift").to_string().into()).unwrap();
        let read = || serde_json::from_slice::<Value>(&socket.read().unwrap().into_data()).unwrap();
        let reply = std::iter::repeat_with(read).find(|it| it["state"].is_null()).unwrap();
        let asked = json!({"loss": "This device's roll call still stands."});
        assert_eq!(reply, if is_alone { asked } else { json!({"restarting": true}) });
    }
}

#[test]
fn end_shift_takes_the_card_while_the_log_s_disk_hangs() {
    use crate::bad_disk::{BadDisk, Fault};
    let [ann, bob] = enrolled([("Ann", "A-1", "OPS"), ("Bob", "B-2", "OPS")]);
    let disk = BadDisk::at(&ann.home.join("log"));
    disk.begin(Fault::Stalled);
    let mut anns = Process::spawn(disk.under(with_browser(&ann, &["up", "--no-discovery"]).0));
    let address = anns.next("started")["listen"].as_str().unwrap().to_owned();
    let _bobs = bob.up(&["--via", &address]).0;
    anns.until("view", |it| it["members"].as_array().unwrap().len() == 2);
    let mut socket = Page::of(&ann).open("settings");
    socket.send(json!("end_shift").to_string().into()).unwrap();
    eventually(|| (!ann.home.join("card").exists()).then_some(()));
    // Its last rows are not given up.
    disk.end(Fault::Stalled);
    anns.next("started");
    assert!(ann.words(&["log"]).contains("Bob"));
}
