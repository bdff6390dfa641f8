//! A gateway and `ffmpeg` exchange RTP on loopback, and gateways share a host that has several networks.

use std::fs;
use std::net::UdpSocket;
use std::process::{Command, Stdio};

use super::ops;
use crate::apart::{apart, plug, system};
use crate::recorder::say_tune;
use crate::sound::{TUNE, notes, peer, recorded_notes, save_tune};
use crate::support::{Device, Process, enrolled, eventually};

/// An even one whose neighbour, for RTCP, is free too.
fn free_port() -> u16 {
    eventually(|| {
        let first = UdpSocket::bind("127.0.0.1:0").unwrap();
        let port = first.local_addr().unwrap().port();
        UdpSocket::bind(("127.0.0.1", port ^ 1)).ok().map(|_| port & !1)
    })
}

fn ffmpeg(device: &Device, args: &str) -> Process {
    let mut command = Command::new("ffmpeg");
    command.args(["-nostdin", "-v", "error"]).args(args.split(' ')).stdout(Stdio::null());
    let child = command.current_dir(device.home.parent().unwrap()).spawn();
    Process::adopt(child.expect("ffmpeg is installed"))
}

/// The call's tune reaches `ffmpeg`, and then its tune the call. `media` is the end of the SDP.
fn both_ways(host: &str, codec: &str, media: &str, encoder: &str) {
    let [ann, radio] = ["Ann", "Radio"].map(Device::new);
    let file = |name: &str| radio.home.with_file_name(name);
    let (is_group, theirs) = (host != "127.0.0.1", free_port());
    let ours = if is_group { theirs } else { free_port() };
    let (to, listen) = (format!("{host}:{theirs}"), format!("{host}:{ours}"));
    let (_anns, ticket) = ops(&ann);
    let place = if is_group { ["--rtp-interface", "127.0.0.1"] } else { ["--rtp-listen", &listen] };
    let args = [&["gateway", &ticket, "--rtp", &to, "--codec", codec], &place[..]].concat();
    let mut gateway = Process::spawn(peer(&radio, &args));
    gateway.next("view");

    fs::write(file("in.sdp"), format!("v=0\nc=IN IP4 {host}\nm=audio {theirs} RTP/AVP {media}\n"))
        .unwrap();
    let input =
        "-protocol_whitelist file,udp,rtp -localaddr 127.0.0.1 -probesize 32 -analyzeduration 0";
    let listener = ffmpeg(
        &radio,
        &format!("{input} -i in.sdp -f s16le -ac 1 -ar 8000 -flush_packets 1 out.raw"),
    );
    let bound = format!(":{:04X} ", theirs + 1);
    eventually(|| fs::read_to_string("/proc/net/udp").unwrap().contains(&bound).then_some(()));
    say_tune(&ann, "Ops");
    eventually(|| {
        let bytes = fs::read(file("out.raw")).ok()?;
        let samples =
            Vec::from_iter(bytes.as_chunks().0.iter().map(|pcm| i16::from_le_bytes(*pcm)));
        (notes(&samples, 8_000) == TUNE).then_some(())
    });
    gateway.until("radio", |event| event["state"] == "idle");
    gateway.next("hearing");
    gateway.next("hearing");
    assert_eq!(recorded_notes(&ann), [0; 0], "its own packets came back");
    drop(listener);

    save_tune(&file("in.wav"));
    let send = |encoder: &str| {
        let url = format!("rtp://{listen}?localaddr=127.0.0.1");
        assert_eq!(ffmpeg(&radio, &format!("-re -i in.wav {encoder} -f rtp {url}")).exit(), 0);
    };
    send(encoder);
    eventually(|| (recorded_notes(&ann) == TUNE).then_some(()));
    send("-t 0.2 -c:a libopus -ar 48000 -payload_type 111");
    assert_eq!(gateway.next("unknown_rtp")["payload_type"], 111);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ffmpeg")]
fn opus_by_unicast() {
    let encoder = "-c:a libopus -ar 48000 -frame_duration 40 -payload_type 96";
    both_ways("127.0.0.1", "opus", "96\na=rtpmap:96 opus/48000/2", encoder);
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ffmpeg")]
fn mu_law_by_multicast() {
    both_ways("239.255.77.1", "pcmu", "0", "-c:a pcm_mulaw -ar 8000 -ac 1");
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs ffmpeg")]
fn a_law_out_and_narrow_opus_in_by_multicast() {
    let encoder = "-c:a libopus -ar 8000 -ac 1 -application voip -b:a 16k -payload_type 96";
    both_ways("239.255.77.2", "pcma", "8", encoder);
}

/// A gateway in a call of its own.
struct Bridge {
    gateway: Process,
    _call: Process,
    devices: [Device; 2],
}

impl Bridge {
    fn start(options: &str) -> Self {
        let devices = ["Ann", "Radio"].map(Device::new);
        let (call, ticket) = ops(&devices[0]);
        let args = Vec::from_iter(["gateway", &ticket].into_iter().chain(options.split(' ')));
        let mut gateway = Process::spawn(peer(&devices[1], &args));
        gateway.next("view");
        Self { gateway, _call: call, devices }
    }

    /// The next packet of [`send_marked`] that it has taken.
    fn next_mark(&mut self) -> u64 {
        self.gateway.next("unknown_rtp")["payload_type"].as_u64().unwrap()
    }

    fn until_sound_says(&mut self, words: &str) {
        self.gateway.until("sound", |it| it["message"].as_str().unwrap().contains(words));
    }
}

/// Sends a packet on a LAN. Its mark is a payload type that a gateway reports, once.
fn send_marked(lan: u8, to: &str, mark: u8) {
    let socket = UdpSocket::bind(format!("10.9.{lan}.1:0")).unwrap();
    socket.send_to(&[&[0x80, mark][..], &[1; 30]].concat(), (to, 5004)).unwrap();
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn gateways_on_one_host_each_take_only_their_own_group_on_their_own_network() {
    apart(|| {
        (1..=2).for_each(plug);
        let mut bridges = [
            "--rtp 239.1.2.3:5004 --rtp-interface 10.9.1.1",
            "--rtp 239.1.2.3:5004 --rtp-interface 10.9.2.1",
            "--rtp 239.1.2.4:5004 --rtp-interface 10.9.1.1 --rtp-listen 0.0.0.0:5004",
        ]
        .map(Bridge::start);
        send_marked(1, "10.9.1.1", 100);
        send_marked(1, "239.1.2.3", 101);
        send_marked(2, "239.1.2.3", 102);
        send_marked(1, "239.1.2.4", 103);
        assert_eq!(bridges.each_mut().map(Bridge::next_mark), [101, 102, 103]);
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn a_gateway_that_listens_at_its_own_address_hears_its_group() {
    apart(|| {
        plug(1);
        for more in [" --rtp-interface 10.9.1.1", ""] {
            let mut bridge =
                Bridge::start(&format!("--rtp 239.1.2.3:5004 --rtp-listen 10.9.1.1:5004{more}"));
            send_marked(1, "239.1.2.3", 101);
            assert_eq!(bridge.next_mark(), 101);
        }
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn a_gateway_hears_its_group_after_more_replugs_than_a_socket_has_memberships() {
    apart(|| {
        plug(1);
        let mut bridge = Bridge::start("--rtp 239.1.2.3:5004 --rtp-interface 10.9.1.1");
        for mark in 100..=120 {
            system("ip link delete lan1");
            bridge.until_sound_says("Still trying");
            plug(1);
            bridge.until_sound_says("RTP is sent");
            send_marked(1, "239.1.2.3", mark);
            assert_eq!(bridge.next_mark(), u64::from(mark));
        }
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn a_gateway_whose_cable_is_pulled_has_failed_until_that_is_back() {
    apart(|| {
        plug(1);
        for (other, options) in
            [(2, "--rtp 239.1.2.3:5004 --rtp-interface 10.9.1.1"), (3, "--rtp 10.9.1.2:5004")]
        {
            let mut bridge = Bridge::start(options);
            system("ip link set port1 down");
            bridge.until_sound_says("the link of 10.9.1.1 is down");
            system("ip link set port1 up");
            bridge.until_sound_says("RTP is sent");
            // The next gateway's link is not the host's only one.
            plug(other);
        }
    });
}

#[test]
#[cfg_attr(not(feature = "thorough"), ignore = "needs namespaces")]
fn talk_waits_for_a_gateway_s_lost_network() {
    apart(|| {
        plug(1);
        let mut bridge = Bridge::start("--rtp 10.9.1.1:5004 --rtp-listen 0.0.0.0:5006");
        let (far, ann) = (UdpSocket::bind("0.0.0.0:5004").unwrap(), &bridge.devices[0]);
        let bob = Device::new("Bob");
        let _bobs = Process::spawn(peer(&bob, &["join", &ann.invite(&[]), "--speaker", "out.wav"]));
        super::faults::until_listeners_are(ann, 2);
        system("ip link delete lan1");
        bridge.until_sound_says("Still trying");
        say_tune(&bridge.devices[0], "Ops");
        plug(1);
        far.set_nonblocking(true).unwrap();
        (0..100).for_each(|_| _ = eventually(|| far.recv(&mut [0; 1_500]).ok()));
    });
}

#[test]
fn a_gateway_declines_a_ring() {
    let [ann, radio] = enrolled([("Ann", "MED-9", "MED-1"), ("Radio", "RAD-1", "MED-1")]);
    let mut anns = Process::spawn(peer(&ann, &["join", "MED-1", "--open", "--no-discovery"]));
    let via = anns.next("started")["listen"].as_str().unwrap().to_owned();
    anns.next("view");
    let mut command = peer(&radio, &["gateway", "MED-1", "--via", &via, "--no-discovery"]);
    let far = UdpSocket::bind("127.0.0.1:0").unwrap();
    command.args(["--rtp", &far.local_addr().unwrap().to_string(), "--rtp-listen", "127.0.0.1:0"]);
    let mut gateway = Process::spawn(command);
    gateway.next("view");
    anns.view_of(&["Ann", "Radio"]);
    ann.run(&["ring", "RAD-1"]).fails(30, "declined");
}
