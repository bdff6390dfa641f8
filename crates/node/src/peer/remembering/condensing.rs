//! Each hang-up adds its view to the saved list, and only the last of each branch counts.

use std::collections::BTreeMap;

use muster_base::{BranchId, DeviceId};
use muster_membership::Memento;

use super::Bar;

/// The list is let be until so many could go.
const FEWEST: usize = 256;

impl Bar {
    /// How many have ever been added to a `list`.
    pub(crate) fn count(list: &[Self]) -> usize {
        let count = |it: &Self| if let Memento::Omitted(many) = it.memento { many } else { 1 };
        list.iter().map(count).fold(0, usize::saturating_add)
    }

    /// Whether [`Self::condense`] always keeps it.
    pub(crate) fn lasts(&self) -> bool {
        !matches!(self.memento, Memento::Left(..) | Memento::Omitted(_))
    }

    /// A list that says the same and has the same [`Self::count`], if that is much shorter.
    pub(crate) fn condense(list: &[Self]) -> Option<Vec<Self>> {
        let mut last = BTreeMap::new();
        for Self { gate, memento, .. } in list {
            if let Memento::Left(branch_id, view, _) = *memento {
                last.entry((*gate, branch_id)).and_modify(|it| *it = view.max(*it)).or_insert(view);
            }
        }
        let counts = |it: &&Self| match it.memento {
            Memento::Left(branch_id, view, _) => last[&(it.gate, branch_id)] == view,
            _ => it.lasts(),
        };
        let mut rest = Vec::from_iter(list.iter().filter(counts).cloned());
        (list.len() - rest.len() >= FEWEST.max(rest.len())).then(|| {
            let memento = Memento::Omitted(Self::count(list) - rest.len());
            rest.push(Self { gate: BranchId([0; 16]), device: DeviceId([0; 32]), memento });
            rest
        })
    }
}

#[cfg(test)]
mod tests {
    use muster_base::wire;
    use muster_membership::ViewNumber;

    use super::*;
    use crate::store::kept::BARS;
    use crate::{Disk, Folder, Kept, Store};

    fn bar(device: u8, memento: Memento) -> Bar {
        Bar { gate: BranchId([1; 16]), device: DeviceId([device; 32]), memento }
    }

    fn left(call: u8, view: u32) -> Bar {
        bar(0, Memento::Left(BranchId([call; 16]), ViewNumber(view), [call; 10]))
    }

    #[test]
    fn copies_that_have_gone_different_ways_are_joined_once() {
        let keep = |home: &std::path::Path, bars: &[Bar]| {
            let kept = Vec::from_iter(bars.iter().cloned().map(Kept::Bar));
            Store::new(Folder::open(home).unwrap()).keep(&kept).unwrap();
            wire::encode(&BARS.peek(|file| std::fs::read(home.join(file))).unwrap())
        };
        let barred = |device| bar(device, Memento::Barred);
        let hang_ups = Vec::from_iter((0..9).map(|view| left(2, view)));
        let ways = [vec![barred(2)], vec![barred(3)], vec![barred(4), barred(5)], hang_ups];
        for (earlier, later) in [(0, 1), (0, 2), (2, 0), (3, 0), (0, 3)] {
            let [home, backup] = [earlier, later].map(|way| {
                let home = tempfile::tempdir().unwrap();
                keep(home.path(), &[&[barred(1)], &ways[way][..]].concat());
                home
            });
            let put_back = || std::fs::copy(backup.path().join("bars"), home.path().join("bars"));
            let lifted = [bar(1, Memento::Lifted)];
            let all = [&[barred(1)], &ways[earlier][..], &ways[later], &lifted].concat();
            put_back().unwrap();
            assert_eq!(keep(home.path(), &lifted), wire::encode(&all), "{earlier}, {later}");
            put_back().unwrap();
            assert_eq!(keep(home.path(), &[]), wire::encode(&all), "{earlier}, {later} again");
        }
    }

    #[test]
    fn hang_ups_do_not_pile_up_and_a_longer_copy_from_before_hides_no_bar() {
        let home = tempfile::tempdir().unwrap();
        let folder = || Folder::open(home.path()).unwrap();
        let mut store = Store::new(folder());
        let mut keep = |bars: &[Bar]| {
            store.keep(&Vec::from_iter(bars.iter().cloned().map(Kept::Bar))).unwrap();
            BARS.peek(|file| folder().read(file)).unwrap()
        };
        let hang_ups = |from: u32| Vec::from_iter((from..from + 100).map(|view| left(2, view)));
        keep(&[bar(1, Memento::Barred), bar(2, Memento::Barred), left(3, 7)]);
        keep(&hang_ups(0));
        let old = folder().read("bars").unwrap();
        keep(&[bar(2, Memento::Lifted), bar(3, Memento::Barred)]);
        for from in (100..2_100).step_by(100) {
            assert!(keep(&hang_ups(from)).len() < FEWEST + 8);
        }
        // Windows replaces no file that is open.
        drop(store);
        folder().replace("bars", &old).unwrap();
        let all = BARS.peek(|file| folder().read(file)).unwrap();
        let [barred, lifted] =
            [Memento::Barred, Memento::Lifted].map(|it| move |n| bar(n, it.clone()));
        let omitted = Bar::condense(&[vec![left(2, 0); 2_099], vec![left(2, 1)]].concat()).unwrap();
        let rest = [barred(1), barred(2), left(3, 7), lifted(2), barred(3), left(2, 2_099)];
        assert_eq!(wire::encode(&all), wire::encode(&[&rest[..], &omitted[1..]].concat()));
    }
}
