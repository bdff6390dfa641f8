//! `muster ics309`: several devices' logs as one form.

use std::fs;
use std::process::Output;

use nix::sys::signal::Signal;

use crate::recorder::say_tune;
use crate::sound::peer;
use crate::support::{Device, Preload, Process, enrolled};

fn report(device: &Device, args: &[&str]) -> Output {
    let mut command = device.command(&[&["ics309"], args].concat());
    command.current_dir(device.home.parent().unwrap()).env("TZ", "UTC").output().unwrap()
}

fn table(device: &Device, args: &[&str]) -> Vec<Vec<String>> {
    let output = report(device, &[args, &["--csv"]].concat());
    assert!(output.status.success(), "{output:?}");
    let mut reader = csv::Reader::from_reader(&output.stdout[..]);
    reader.records().map(|row| row.unwrap().iter().map(str::to_owned).collect()).collect()
}

#[test]
fn logs_with_different_clocks_and_shifts_make_one_form() {
    let [post, ann, bob] = enrolled([
        ("Post", "LOG-1", "MED-1"),
        ("Ann", "MED-9", "MED-1"),
        ("Bob", "MED-8", "MED-1"),
    ]);
    let command = peer(&post, &["join", "MED-1", "--open", "--record", "day", "--no-discovery"]);
    let mut recorder = Process::spawn(command);
    let address = recorder.next("started")["listen"].as_str().unwrap().to_owned();
    recorder.next("view");
    let join = ["join", "MED-1", "--via", &address, "--no-discovery", "--speaker", "/dev/null"];
    let clock = Preload::of("clock");
    let mut fast = clock.under(peer(&ann, &join));
    fast.env("FAST_CLOCK", "/");
    let mut anns = Process::spawn(fast);
    anns.view_of(&["Post", "Ann"]);
    let mut bobs = Process::spawn(peer(&bob, &join));
    bobs.view_of(&["Post", "Ann", "Bob"]);
    say_tune(&ann, "MED-1");
    let words = "=2+2 <b>two</b>, \"cut\"\nÅ";
    bob.ask(&["text", words]);
    recorder.next("text");
    for (mut process, last_words) in [(recorder, true), (anns, false), (bobs, false)] {
        process.signal(Signal::SIGINT);
        assert_eq!(process.exit(), 0);
        last_words.then(|| say_tune(&bob, "MED-1"));
    }
    // One log comes as a copied folder, and one as a file that PowerShell has saved.
    let beside = |name: &str| post.home.with_file_name(name);
    fs::rename(ann.home.join("log"), beside("ann")).unwrap();
    let text = format!("\u{feff}{}", bob.words(&["log", "--json"]).replace('\n', "\r\n"));
    fs::write(beside("bob"), Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)))
        .unwrap();

    let logs = ["home", "ann", "bob"];
    let rows = table(&post, &logs);
    let column = |at: usize| Vec::from_iter(rows.iter().map(|row| row[at].as_str()));
    assert_eq!(column(1), ["Ann (MED-9)", "Bob (MED-8)", "Bob (MED-8)"], "{rows:?}");
    assert_eq!((column(2), column(6)), (vec!["MED-1"; 3], vec!["3", "3", "2"]));
    assert_eq!(rows[1][3], format!("Text: {words}"));
    assert!(rows[0][3].starts_with("Voice, 2.") && fs::exists(&rows[0][5]).unwrap(), "{rows:?}");
    assert_eq!(table(&post, &[]).len(), 2, "this home's log alone lacks the last");
    let (day, second) = (&rows[0][0][..10], &rows[1][0]);
    assert_eq!(
        table(&post, &[&logs[..], &["--from", second, "--call", "med-1"]].concat()),
        rows[1..]
    );
    assert_eq!(table(&post, &[&logs[..], &["--from", day, "--to", second]].concat()), rows[..1]);

    let page = report(&post, &[&logs[..], &["--html", "--incident", "<Flood>"]].concat()).stdout;
    let page = String::from_utf8(page).unwrap();
    for part in ["&lt;Flood&gt;", "&lt;b&gt;two", "href=\"file:///", "The clock of ann was 360"] {
        assert!(page.contains(part), "{part}: {page}");
    }

    let night = report(&post, &["--html", "--from", "18:00", "--to", "06:00"]).stdout;
    let night = String::from_utf8(night).unwrap();
    let (from, to) = night.split_once(" 18:00 +00:00 to ").unwrap();
    assert!(from[from.len() - 10..] < to[..10] && to[10..].starts_with(" 06:00"), "{night}");

    fs::write(beside("cut"), &text[..text.len() - 9]).unwrap();
    let damaged = report(&post, &["cut", "--html"]);
    let page = String::from_utf8(damaged.stdout).unwrap();
    assert!(page.contains("Rows may be missing") && page.contains("Voice, 2."), "{page}");
    assert_eq!(damaged.status.code(), Some(50));
    fs::write(beside("export"), bob.words(&["log", "--export"])).unwrap();
    for (args, status, cause) in [
        (&["export"][..], 50, "it is an export"),
        (&["day"], 50, "holds no log"),
        (&[&rows[0][5]], 50, "it is no log"),
        (&["--call", "SAR-1"], 3, "choose from MED-1"),
        (&["--from", "dawn"], 2, "write it as"),
        (&["--from", "2027-01-08 09:00", "--to", "2027-01-08 08:00"], 3, "must be later"),
    ] {
        let refused = report(&post, &[args, &["--csv"]].concat());
        let said = String::from_utf8(refused.stderr).unwrap();
        assert!(refused.status.code() == Some(status) && said.contains(cause), "{args:?}: {said}");
        assert!(refused.stdout.is_empty());
    }
}

#[test]
fn two_calls_of_one_name_are_two_nets() {
    let ann = Device::new("Ann");
    let ids = ["for ours", "for theirs"].map(|words| {
        let (mut anns, ticket) = ann.call(&["--call", "COMMAND"]);
        let bob = Device::new("Bob");
        let _bobs = bob.join(&ticket);
        ann.ask(&["text", words]);
        let id = ann.ask(&["status"])["calls"][0]["call"].as_str().unwrap()[..8].to_owned();
        anns.signal(Signal::SIGINT);
        anns.exit();
        id
    });
    let texts = |args: &[&str]| {
        let rows = table(&ann, args).into_iter().filter(|row| row[3].starts_with("Text"));
        Vec::from_iter(rows.map(|row| row[2].clone()))
    };
    let nets = ids.clone().map(|id| format!("COMMAND#{id}"));
    assert_eq!(texts(&[]), nets);
    assert_eq!(texts(&["--call", "command"]), nets);
    assert_eq!(texts(&["--call", &nets[1]]), nets[1..]);
    let page = String::from_utf8(report(&ann, &["--html"]).stdout).unwrap();
    let listed = page.split_once("Radio nets</b>").unwrap().1.split_once('<').unwrap().0;
    assert!(nets.iter().all(|net| listed.contains(net)), "{listed}");
}

#[test]
fn no_table_steers_the_terminal_that_prints_it() {
    let [ann, bob] = ["Ann", "Bob"].map(Device::new);
    let (mut anns, ticket) = ann.call(&[]);
    let _bobs = bob.join(&ticket);
    bob.ask(&["text", "Go\u{1b}[2J\u{9b}0m\rStop\u{7}\nthen\twait"]);
    anns.next("text");
    anns.signal(Signal::SIGINT);
    anns.exit();
    for command in ["log", "ics309"] {
        let table = ann.words(&[command, "--csv"]);
        assert!(table.contains("Go␛[2J\u{fffd}0m␍Stop␇\nthen\twait"), "{table:?}");
    }
}
