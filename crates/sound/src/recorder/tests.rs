use std::time::Instant;

use muster_node::{BranchId, DeviceId};
use muster_voice::{FRAME, Mouth};

use super::*;

/// The talk is dated ahead, so it stays in its first moment however slow the machine is.
#[test]
fn the_first_frames_are_in_the_file_at_once_and_follow_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let (branch_id, began) = (BranchId([1; 16]), now() + Duration::from_secs(3_600));
    let label = |callsign: Option<&str>| Label {
        time: jiff::Timestamp::UNIX_EPOCH,
        branch_id,
        channel: "Ops".into(),
        device: DeviceId([2; 32]),
        name: "Ann".into(),
        callsign: callsign.map(Into::into),
        nonce: 1,
    };
    let (recorder, mut mouth) = (Recorder::start(folder.path()).unwrap(), Mouth::default());
    let take = recorder.begin(began, || label(None)).unwrap();
    let words: [f32; FRAME] = std::array::from_fn(|at| (at as f32 / 7.0).sin() / 4.0);
    let mut frames =
        std::iter::repeat_with(|| mouth.say(began, &words, branch_id).unwrap()).flatten();
    for (count, callsign) in [(1, None), (RELABEL, Some("MED-9"))] {
        let said = Vec::from_iter(frames.by_ref().take(count).map(|it| it.frame));
        said.iter().for_each(|frame| _ = take.add(began, frame, &|| label(callsign)));
        let (last, since) = (&said[count - 1].payload, Instant::now());
        let has_all = |file: Vec<u8>| file.windows(last.len()).any(|it| it == last);
        while !fs::read(take.path()).is_ok_and(has_all) {
            assert!(since.elapsed().as_secs() < 30, "a crash would leave no recording");
            thread::sleep(Duration::from_millis(5));
        }
    }
    recorder.finish().unwrap();
    let files = take.path().parent().unwrap().read_dir().unwrap();
    assert_eq!(Vec::from_iter(files.map(|it| it.unwrap().path())), [take.path()]);
}
