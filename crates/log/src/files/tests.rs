use super::*;

fn line(number: usize) -> LogLine {
    let entry = LogEntry::Link { link: "A".repeat(100_000), spare: None, late: false };
    LogLine { at: Default::default(), call: number.to_string(), entry, version: VERSION, gaps: 0 }
}

#[test]
fn the_log_stays_bounded_and_keeps_the_newest() {
    let home = tempfile::tempdir().unwrap();
    for number in 0..300 {
        OpenLog::open(home.path(), &[]).unwrap().add(&stored(&line(number))).unwrap();
    }
    let files = numbered(&home.path().join(FOLDER), KIND).unwrap();
    let bytes: u64 = files.iter().map(|(_, file)| file.metadata().unwrap().len()).sum();
    assert!(files.len() == FILES && bytes < 18 << 20, "{bytes}");
    let kept = Reading::of_home(home.path()).unwrap().lines;
    let numbers = kept.iter().map(|line| line.call.parse::<usize>().unwrap());
    assert!(kept.len() > 150 && numbers.eq(300 - kept.len()..300));
}

#[test]
fn a_flipped_byte_is_noticed_or_harmless() {
    let home = tempfile::tempdir().unwrap();
    let spoke = LogLine {
        entry: LogEntry::Spoke {
            device: "ab".into(),
            ms: 1_234,
            frames: None,
            late: false,
            recording: None,
            speaker: None,
        },
        ..line(1)
    };
    OpenLog::open(home.path(), &[]).unwrap().add(&stored(&spoke)).unwrap();
    let (_, path) = numbered(&home.path().join(FOLDER), KIND).unwrap().remove(0);
    let whole = fs::read(&path).unwrap();
    for bit in 0..8 * whole.len() {
        let mut flipped = whole.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        fs::write(&path, flipped).unwrap();
        let read = Reading::of_home(home.path()).ok().filter(|it| it.damaged.is_empty());
        assert!(read.is_none_or(|it| text(&it.lines) == text(&[&spoke])), "bit {bit}");
    }
}

/// Where nothing was synced, a cut between two lines looks like a power loss, which takes the last lines too. So does any cut
/// in the newest file.
#[test]
fn a_cut_leaves_the_lines_before_it_and_a_line_that_it_tears_is_noticed() {
    let home = tempfile::tempdir().unwrap();
    let spoke = |ms| LogLine {
        entry: LogEntry::Spoke {
            device: format!("{ms}"),
            ms,
            frames: None,
            late: false,
            recording: None,
            speaker: None,
        },
        ..line(1)
    };
    let lines = [1_234, 5_678].map(spoke);
    lines
        .iter()
        .for_each(|line| OpenLog::open(home.path(), &[]).unwrap().add(&stored(line)).unwrap());
    let (_, path) = numbered(&home.path().join(FOLDER), KIND).unwrap().remove(0);
    let whole = fs::read(&path).unwrap();
    for length in ends::header(VERSION, 0).len()..whole.len() {
        fs::write(&path, &whole[..length]).unwrap();
        let as_newest = Reading::of_home(home.path()).unwrap();
        let later = path.with_file_name("00000002.jsonl");
        fs::write(&later, header(VERSION)).unwrap();
        let read = Reading::of_home(home.path()).unwrap();
        fs::remove_file(later).unwrap();
        assert_eq!((text(&as_newest.lines), as_newest.damaged), (text(&read.lines), vec![]));
        let kept = whole[..=length].iter().filter(|byte| **byte == b'\n').count() - 1;
        assert_eq!(text(&read.lines), text(&&lines[..kept]));
        let torn = !whole[length - 1..=length].contains(&b'\n');
        assert_eq!(read.damaged.len(), usize::from(torn), "{length} bytes");
    }
}

#[test]
fn a_line_that_a_crash_tore_is_dropped() {
    let home = tempfile::tempdir().unwrap();
    let mut tail = OpenLog::open(home.path(), &[]).unwrap();
    tail.add(&stored(&line(1))).unwrap();
    tail.add("{\"time\":\"20").unwrap();
    OpenLog::open(home.path(), &[]).unwrap().add(&stored(&line(2))).unwrap();
    let Reading { lines, damaged, .. } = Reading::of_home(home.path()).unwrap();
    assert_eq!((lines.len(), damaged.len()), (2, 0));
}

#[test]
fn a_bad_file_is_named_and_neither_hides_the_others_nor_ends_logging() {
    let home = tempfile::tempdir().unwrap();
    let add =
        |number| OpenLog::open(home.path(), &[]).unwrap().add(&stored(&line(number))).unwrap();
    (0..12).for_each(add);
    let file = |number: u32| home.path().join(format!("log/{number:08}.jsonl"));
    File::options().write(true).open(file(1)).unwrap().write_all(b"z").unwrap();
    // No read of a folder succeeds, as with a bad sector.
    fs::create_dir(file(3)).unwrap();
    add(12);
    let Reading { lines, damaged, .. } = Reading::of_home(home.path()).unwrap();
    assert!(lines.iter().map(|line| line.call.parse::<usize>().unwrap()).eq(0..13));
    assert!(damaged[0].contains("00000001") && damaged[1].contains("00000003"), "{damaged:?}");
}

#[test]
fn files_that_go_bad_one_after_another_push_nothing_out() {
    let home = tempfile::tempdir().unwrap();
    OpenLog::open(home.path(), &[]).unwrap().add(&stored(&line(1))).unwrap();
    for number in 2..3 * FILES {
        fs::write(home.path().join(format!("log/{number:08}.jsonl")), "junk\n").unwrap();
        OpenLog::open(home.path(), &[]).unwrap();
    }
    assert_eq!(Reading::of_home(home.path()).unwrap().lines.len(), 1);
}

#[test]
fn what_was_synced_is_missed_when_it_is_lost_and_still_after_more_is_logged() {
    let harms: [fn(&Path); 4] = [
        |path| fs::write(path, "").unwrap(),
        |path| fs::write(path, vec![0; path.metadata().unwrap().len() as usize]).unwrap(),
        |path| File::options().write(true).open(path).unwrap().set_len(50_000).unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for harm in harms {
        let home = tempfile::tempdir().unwrap();
        let add = |number| {
            let mut tail = OpenLog::open(home.path(), &[]).unwrap();
            tail.add(&stored(&line(number))).and_then(|()| tail.sync()).unwrap();
            Reading::of_home(home.path()).unwrap()
        };
        assert!((0..12).all(|number| add(number).damaged.is_empty()));
        harm(&home.path().join("log/00000002.jsonl"));
        for (read, lines) in [(Reading::of_home(home.path()).unwrap(), 11), (add(12), 12)] {
            assert_eq!(read.lines.len(), lines);
            assert!(read.damaged.last().unwrap().contains("00000002.jsonl"));
        }
        harm(&home.path().join("log/00000001.jsonl"));
        assert!(Reading::of_home(home.path()).unwrap().damaged[0].contains("00000001.jsonl"));
    }
}

/// A file's worth of presses, each by a device of its own, from `first` on.
fn presses(first: usize) -> String {
    let entry = |number| LogEntry::Urgent {
        device: format!("{number:01000}"),
        late: false,
        alert: None,
        frames: None,
        speaker: None,
    };
    (first..first + 1_000).map(|it| stored(&LogLine { entry: entry(it), ..line(1) })).collect()
}

fn pressers(home: &Path) -> Vec<usize> {
    let Reading { lines, damaged, .. } = Reading::of_home(home).unwrap();
    assert_eq!(damaged, [""; 0]);
    let presser = |line: LogLine| match line.entry {
        LogEntry::Urgent { device, .. } => device.parse().ok(),
        _ => None,
    };
    lines.into_iter().filter_map(presser).collect()
}

fn add(home: &Path, lines: &str) {
    OpenLog::open(home, &[]).unwrap().add(lines).unwrap();
}

fn add_routine_files(home: &Path, count: usize) {
    (0..count).for_each(|_| add(home, &stored(&line(2)).repeat(11)));
}

#[test]
fn only_newer_presses_push_out_a_press() {
    let home = tempfile::tempdir().unwrap();
    (0..6).for_each(|file| add(home.path(), &presses(1_000 * file)));
    add_routine_files(home.path(), FILES);
    let kept = pressers(home.path());
    assert!((3_500..4_000).contains(&kept.len()), "{}", kept.len());
    assert_eq!(kept, Vec::from_iter(6_000 - kept.len()..6_000));
    add_routine_files(home.path(), 3);
    assert_eq!(pressers(home.path()), kept);
    assert_eq!(fs::read_dir(home.path().join(FOLDER)).unwrap().count(), FILES + 2);
}

#[test]
fn a_turn_that_fails_or_is_cut_short_neither_loses_a_press_nor_doubles_it() {
    let home = tempfile::tempdir().unwrap();
    let (home, all) = (home.path(), Vec::from_iter(0..1_000));
    let (first, obstacle) = (home.join("log/00000001.jsonl"), home.join(FOLDER).join(KEPT));
    add(home, &presses(0));
    let bytes = fs::read(&first).unwrap();
    fs::create_dir(&obstacle).unwrap();
    add_routine_files(home, FILES);
    assert!(first.exists() && pressers(home) == all);
    fs::remove_dir(obstacle).unwrap();
    for _ in 0..2 {
        add_routine_files(home, 1);
        assert!(!first.exists() && pressers(home) == all);
        fs::write(&first, &bytes).unwrap();
        assert_eq!(pressers(home), all);
    }
    fs::remove_file(home.join("log/00000003.kept.jsonl")).unwrap();
    assert!(Reading::of_home(home).unwrap().damaged[0].contains("00000003.kept.jsonl"));
}

#[test]
fn a_text_outlasts_its_file_and_the_log_says_that_files_have_gone() {
    let home = tempfile::tempdir().unwrap();
    let (device, text) = ("ab".into(), "Gave 10 mg".into());
    let entry =
        LogEntry::Text { device, text, note: Default::default(), speaker: None, proof: None };
    add(home.path(), &stored(&LogLine { entry, ..line(1) }));
    assert!(Reading::of_home(home.path()).unwrap().begins.is_none());
    add_routine_files(home.path(), FILES + 2);
    let read = Reading::of_home(home.path()).unwrap();
    assert!(read.begins.is_some() && matches!(read.lines[0].entry, LogEntry::Text { .. }));
}

#[test]
fn an_export_that_is_cut_anywhere_is_noticed() {
    let lines = [2, 3, 3, VERSION].map(|version| LogLine {
        entry: LogEntry::Guest { device: "01".into() },
        version,
        ..line(1)
    });
    let (file, mut whole) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
    export(&lines, 0, None, &mut whole).unwrap();
    for length in 0..=whole.len() {
        fs::write(&file, &whole[..length]).unwrap();
        let passes = Reading::of_file(file.path()).is_ok_and(|it| it.damaged.is_empty());
        assert_eq!(passes, length >= whole.trim_ascii_end().len(), "{length}");
    }
}

#[test]
fn a_copy_is_whole_though_a_line_was_synced_between_two_of_its_files() {
    let [home, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut tail = OpenLog::open(home.path(), &[]).unwrap();
    for (number, kind) in [KIND, ends::KIND].into_iter().enumerate() {
        tail.add(&stored(&line(number))).and_then(|()| tail.sync()).unwrap();
        for (_, file) in numbered(&home.path().join(FOLDER), kind).unwrap() {
            fs::copy(&file, copy.path().join(file.file_name().unwrap())).unwrap();
        }
    }
    let Reading { lines, damaged, .. } = Reading::of_folder(copy.path()).unwrap();
    assert_eq!((lines.len(), damaged), (1, vec![]));
}

#[test]
fn nor_however_long_after_the_file_it_takes_the_note_of_its_end() {
    let [home, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    for (number, kind) in [KIND, ends::KIND].into_iter().enumerate() {
        let mut tail = OpenLog::open(home.path(), &[]).unwrap();
        tail.add(&stored(&line(number))).and_then(|()| tail.sync()).unwrap();
        drop(tail);
        for (_, file) in numbered(&home.path().join(FOLDER), kind).unwrap() {
            fs::copy(&file, copy.path().join(file.file_name().unwrap())).unwrap();
        }
    }
    let Reading { lines, damaged, .. } = Reading::of_folder(copy.path()).unwrap();
    assert_eq!((lines.len(), damaged), (1, vec![]));
    // A copy that is cut short of what it says itself is still missed.
    let file = File::options().write(true).open(copy.path().join("00000001.jsonl")).unwrap();
    file.set_len(50_000).unwrap();
    assert!(Reading::of_folder(copy.path()).unwrap().damaged[0].contains("lost its end"));
}

#[test]
fn proofs_push_out_no_text_and_the_newest_texts_keep_theirs() {
    let home = tempfile::tempdir().unwrap();
    let text = |number: usize| {
        let (device, text, proof) = ("ab".into(), number.to_string(), Some("A".repeat(100_000)));
        let entry = LogEntry::Text { device, text, note: Default::default(), speaker: None, proof };
        stored(&LogLine { entry, ..line(1) })
    };
    (0..200).for_each(|number| add(home.path(), &text(number)));
    add_routine_files(home.path(), FILES + 1);
    let lines = Reading::of_home(home.path()).unwrap().lines;
    let texts = lines.iter().filter(|it| matches!(it.entry, LogEntry::Text { .. }));
    let signed = Vec::from_iter(texts.map(|it| it.entry.proof().is_some()));
    let bare = signed.iter().filter(|it| !**it).count();
    assert!(signed.len() == 200 && signed.is_sorted() && (30..40).contains(&bare), "{signed:?}");
}
