//! A home that is copied from a running member, and started beside it.

use super::{Site, TICK, name};

#[test]
fn a_copied_home_and_an_old_disk_make_no_two_lists_of_one_number() {
    let mut site = Site::new(0);
    let branch_id = site.peers[0].start_call(site.now, name(0), false);
    site.advance(TICK);
    let ticket = site.peers[0].invite(site.now, branch_id).unwrap();
    (1..4).for_each(|peer| _ = site.peers[peer].join(site.now, &ticket));
    site.advance(2_000);
    site.sides = [0, 0, 1, 1, 0];
    site.advance(4_000);
    let view = |site: &Site, at: usize| site.peers[at].status(site.now)[0].view.clone().unwrap();
    let (last, old_disk) = (view(&site, 0).number, site.disks[1].clone());

    // Each half meets a tablet that has the home of a member of the other.
    site.disks[4] = site.disks[3].clone();
    site.peers[4] = site.boot(3);
    let next = |site: &mut Site, at: usize| {
        (0..500).find_map(|_| {
            site.advance(TICK);
            Some(view(site, at)).filter(|it| it.number > last).map(|it| it.hash())
        })
    };
    let ours = next(&mut site, 0);
    (site.disks[1], site.sides[1]) = (old_disk, 1);
    site.peers[1] = site.boot(1);
    let theirs = next(&mut site, 2);
    assert!(ours.zip(theirs).is_none_or(|(a, b)| a == b), "two lists of one number");
}
