//! `muster lab run`, with real processes on loopback.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::{Child, ChildStderr, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::tempdir;

const PATIENCE: Duration = Duration::from_secs(20);

const JOIN_AND_LEAVE: &str = r#"
    duration_s = 2
    peers = 4
    network = { delay_ms = 20 }
    call = [{ name = "ops", members = "0-2" }]
    step = [{ at_s = 0.2, do = "join", who = "3" }, { at_s = 1, do = "leave", who = "1" }]
"#;

const ONE_PAUSED: &str = r#"
    duration_s = 600
    peers = 3
    call = [{ name = "ops", members = "0-2" }]
    step = [{ at_s = 0, do = "pause", who = "2" }]
"#;

#[test]
fn a_small_run_keeps_every_promise_and_measures_its_costs() {
    let out = tempdir().unwrap();
    fs::write(out.path().join("notes.txt"), "mine").unwrap();
    // The second run reuses the folder.
    for _ in 0..2 {
        Lab::run(JOIN_AND_LEAVE, out.path(), &[]).ends_with(0);
    }
    let report = report(out.path());
    assert_eq!(report["join_ms"]["count"], 1);
    assert_eq!(report["remove_ms"]["count"], 1);
    assert!(report["frame_delay_ms"]["p50"].as_f64().unwrap() >= 20.0, "links delay: {report}");
    assert!(report["cpu_us_per_frame"].as_f64().unwrap() > 0.0);
    assert!(report["peer_pss_mb"]["p50"].as_f64().unwrap() > 0.0);
    assert_eq!(fs::read_to_string(out.path().join("notes.txt")).unwrap(), "mine");

    Lab::start(&["check", out.path().to_str().unwrap()]).ends_with(0);
    assert_eq!(self::report(out.path()), report, "the records alone give the same report");
}

#[test]
fn a_reader_that_goes_away_costs_neither_the_report_nor_the_status() {
    let out = tempdir().unwrap();
    fs::write(out.path().join("ops.toml"), JOIN_AND_LEAVE).unwrap();
    for args in [
        "lab sim ops.toml --timeline --out .",
        "lab sim ops.toml --out .",
        "completions bash",
        "manual",
        "log --home nobody",
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_muster"));
        command.args(args.split(' ')).current_dir(&out).stdout(std::io::pipe().unwrap().1);
        let done = command.output().unwrap();
        assert_eq!((done.status.code(), str::from_utf8(&done.stderr)), (Some(0), Ok("")), "{args}");
    }
    assert_eq!(report(out.path())["join_ms"]["count"], 1);
}

#[test]
fn every_kind_of_step_works_on_real_processes() {
    let out = tempdir().unwrap();
    Lab::run(include_str!("../scenarios/every_step.toml"), out.path(), &[]).ends_with(0);
    assert!(report(out.path())["merge_ms"]["count"].as_u64().unwrap() >= 5);
}

#[test]
fn real_processes_share_a_radio() {
    let out = tempdir().unwrap();
    let radio = "radio = [{ name = 'camp', members = '0-2', multicast_kbit = 6000 }]";
    Lab::run(&format!("{JOIN_AND_LEAVE}{radio}"), out.path(), &[]).ends_with(0);
    let report = report(out.path());
    assert_eq!(report["join_ms"]["count"], 1);
    assert!(report["air_percent"].as_f64().unwrap() > 0.0, "{report}");
}

#[test]
fn a_missed_bound_gives_status_3() {
    let out = tempdir().unwrap();
    let scenario = format!("{JOIN_AND_LEAVE}expect.at_most.\"join_ms.max\" = 20");
    Lab::run(&scenario, out.path(), &[]).ends_with(3);
    assert_eq!(report(out.path())["missed"][0]["field"], "join_ms.max");
}

#[test]
fn a_bad_scenario_gives_status_2_and_names_the_key() {
    let out = tempdir().unwrap();
    let said =
        Lab::run(&JOIN_AND_LEAVE.replace("delay_ms", "dealy_ms"), out.path(), &[]).ends_with(2);
    assert!(said.contains("dealy_ms"), "{said}");
}

#[test]
fn a_key_that_outlives_its_view_is_caught() {
    let out = tempdir().unwrap();
    Lab::run(JOIN_AND_LEAVE, out.path(), &["--sabotage", "KeepOldKey"]).ends_with(1);
    let report = report(out.path());
    let violations = report["violations"].as_array().unwrap();
    assert!(violations.iter().any(|violation| violation["promise"] == "secrecy"), "{report}");
}

#[test]
fn a_leaver_who_still_passed_for_present_reads_no_later_text_from_an_old_disk() {
    let scenario = "
        duration_s = 20
        peers = 5
        network = { delay_ms = 10, jitter_ms = 2 }
        call = [{ name = 'ops', members = '0-4' }]
        step = [
            { at_s = 1.5, do = 'snapshot', who = 3 },
            { at_s = 1.5, do = 'split', sides = ['0', '1-4'] },
            { at_s = 1.55, do = 'leave', who = 3 },
            { at_s = 2.3, do = 'text', who = 0 },
            { at_s = 6, do = 'split', sides = ['0,3', '1-2,4'] },
            { at_s = 6, do = 'restart', who = 3, disk = 'old' },
            { at_s = 6, do = 'join', who = 3 },
            { at_s = 9, do = 'regroup', who = 0 },
            { at_s = 10, do = 'regroup', who = 3 },
        ]";
    let out = tempdir().unwrap();
    let file = out.path().join("ops.toml");
    fs::write(&file, scenario).unwrap();
    let [file, out] = [&file, out.path()].map(|it| it.to_str().unwrap());
    muster_known::issue("A leaver on an old disk can read a text", "though it had hung up", || {
        Lab::start(&["sim", file, "--out", out]).ends_with(0);
    });
}

#[test]
fn an_alert_that_an_old_disk_revives_is_not_raised_again_and_again() {
    muster_known::issue("An old disk can repeat an alert", "changed its kind unnoticed", || {
        Lab::start(&["search", "--seed=30000281100763", "--max-peers=12"]).ends_with(0);
    });
}

#[test]
fn a_search_outlives_a_seed_that_runs_too_long_and_its_shares_add_up() {
    let out = tempdir().unwrap();
    let files = ["a.json", "b.json"].map(|name| out.path().join(name));
    let [a, b] = files.each_ref().map(|file| file.to_str().unwrap());
    // Seed 505 has 53 peers, and needs several seconds.
    let limits = ["--threads=1", "--hang-after=1"];
    let first = [&["search", "--from=505", "--seeds=2", "--json", a][..], &limits].concat();
    let said = Lab::start(&first).ends_with(1);
    assert!(said.contains("seed 505: hang, 53 peers") && said.contains("--seed 505"), "{said}");
    Lab::start(&["search", "--seeds=3", "--share=1/3", "--json", b]).ends_with(0);
    let said = Lab::start(&["search", "--sum", a, b]).ends_with(1);
    assert!(said.starts_with("3 seeds") && said.contains("like seed 505"), "{said}");
    assert!(said.contains("from seed 505 to 506") && said.contains("--seed 505"), "{said}");
    Lab::start(&["search", "--sum", a, a]).ends_with(2);
}

#[test]
fn ctrl_c_leaves_no_process() {
    let out = tempdir().unwrap();
    let lab = Lab::run(ONE_PAUSED, out.path(), &[]);
    let peers = lab.peers_once_one_is_stopped();
    lab.signal(Signal::SIGINT);
    assert!(lab.ends_with(2).contains("interrupted"));
    assert!(peers.iter().all(|&peer| process(peer).is_none()));
}

#[test]
fn killing_the_lab_leaves_no_process() {
    let out = tempdir().unwrap();
    let lab = Lab::run(ONE_PAUSED, out.path(), &[]);
    let peers = lab.peers_once_one_is_stopped();
    lab.signal(Signal::SIGKILL);
    let is_dead = |&peer: &i32| process(peer).is_none_or(|(state, _)| state == 'Z');
    eventually(|| peers.iter().all(is_dead).then_some(()));
}

#[test]
fn a_run_on_three_hosts_resumes_after_all_of_them_are_lost() {
    let scenario = r#"
        duration_s = 8
        peers = 7
        network = { delay_ms = 5 }
        call = [{ name = "ops", members = "0-5" }]
        step = [{ at_s = 7, do = "join", who = "6" }]
    "#;
    let hosts =
        [1, 2, 3].map(|host| Ipv4Addr::from_bits(0x7f00_0000 | std::process::id() << 2 | host));
    let hosts = hosts.map(|host| host.to_string()).join(",");
    let outs = [(); 3].map(|()| tempdir().unwrap());
    let start = |more: &[&str]| {
        [0, 1, 2].map(|host| {
            let place = ["--hosts", &hosts, "--host-index", &host.to_string()];
            Lab::run(scenario, outs[host].path(), &[&place, more].concat())
        })
    };
    let mut labs = start(&[]);
    labs[0].wait_for("2 s");
    labs.iter().for_each(|lab| lab.signal(Signal::SIGKILL));
    drop(labs);

    start(&["--resume"]).into_iter().for_each(|lab| drop(lab.ends_with(0)));
    let gathered = report(outs[0].path());
    assert_eq!(gathered["merge_ms"]["count"], 6);
    assert_eq!(gathered["join_ms"]["count"], 1);

    let folders = outs.each_ref().map(|out| out.path().to_str().unwrap());
    Lab::start(&[&["check"], &folders[..]].concat()).ends_with(0);
    assert_eq!(report(outs[0].path()), gathered);
}

/// A running `muster lab` command. Dropping it kills it.
struct Lab {
    child: Child,
    progress: BufReader<ChildStderr>,
}

impl Lab {
    fn run(scenario: &str, out: &Path, options: &[&str]) -> Self {
        let file = out.join("scenario.toml");
        fs::write(&file, scenario).unwrap();
        let command = ["run", file.to_str().unwrap(), "--out", out.to_str().unwrap()];
        Self::start(&[&command, options].concat())
    }

    fn start(arguments: &[&str]) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_muster"));
        command.arg("lab").args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        Self { progress: BufReader::new(child.stderr.take().unwrap()), child }
    }

    fn wait_for(&mut self, text: &str) {
        let mut lines = (&mut self.progress).lines();
        assert!(lines.any(|line| line.unwrap().contains(text)), "the lab never said {text:?}");
    }

    fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.child.id() as i32), signal).unwrap();
    }

    fn peers_once_one_is_stopped(&self) -> Vec<i32> {
        eventually(|| {
            let names = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.file_name());
            let ids = names.filter_map(|name| name.to_str()?.parse().ok());
            let all = ids.filter_map(|id| Some((id, process(id)?)));
            let peers: Vec<_> = all.filter(|(_, (_, parent))| *parent == self.child.id()).collect();
            let is_ready = peers.len() == 3 && peers.iter().any(|(_, (state, _))| *state == 'T');
            is_ready.then(|| peers.into_iter().map(|(id, _)| id).collect())
        })
    }

    /// Returns all that it printed.
    #[track_caller]
    fn ends_with(mut self, status: i32) -> String {
        let mut said = String::new();
        self.progress.read_to_string(&mut said).unwrap();
        self.child.stdout.take().unwrap().read_to_string(&mut said).unwrap();
        assert_eq!(self.child.wait().unwrap().code(), Some(status), "{said}");
        said
    }
}

impl Drop for Lab {
    fn drop(&mut self) {
        let _ = self.child.kill();
        // The peers share this pipe, so its end shows that they have gone too.
        let _ = self.progress.read_to_end(&mut Vec::new());
        let _ = self.child.wait();
    }
}

/// The state and parent of a process, if it exists.
fn process(id: i32) -> Option<(char, u32)> {
    let stat = fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}

fn report(out: &Path) -> Value {
    serde_json::from_slice(&fs::read(out.join("report.json")).unwrap()).unwrap()
}

#[track_caller]
fn eventually<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "it did not happen in {PATIENCE:?}");
        sleep(Duration::from_millis(20));
    }
}
