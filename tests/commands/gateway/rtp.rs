//! A gateway and `ffmpeg` exchange RTP, on loopback.

use std::fs;
use std::net::UdpSocket;
use std::process::{Command, Stdio};

use super::ops;
use crate::recorder::say_tune;
use crate::sound::{TUNE, notes, peer, recorded_notes, save_tune};
use crate::support::{Device, Process, eventually};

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
fn opus_by_unicast() {
    let encoder = "-c:a libopus -ar 48000 -frame_duration 40 -payload_type 96";
    both_ways("127.0.0.1", "opus", "96\na=rtpmap:96 opus/48000/2", encoder);
}

#[test]
fn mu_law_by_multicast() {
    both_ways("239.255.77.1", "pcmu", "0", "-c:a pcm_mulaw -ar 8000 -ac 1");
}

#[test]
fn a_law_out_and_narrow_opus_in_by_multicast() {
    let encoder = "-c:a libopus -ar 8000 -ac 1 -application voip -b:a 16k -payload_type 96";
    both_ways("239.255.77.2", "pcma", "8", encoder);
}
