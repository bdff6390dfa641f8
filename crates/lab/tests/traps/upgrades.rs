//! After an upgrade each member starts in a branch of its own, and all must find each other.

use std::path::Path;

use muster_lab::sim::Incident;

/// Whether the four are one call within 5 s. They start `apart` ms after each other, and three know only
/// Ann's address. Cat's branch goes first, so she can only wait for Ann to return her knock.
fn come_together(seed: usize, apart: u64, delay: u64) -> bool {
    let team = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/saved/4-team");
    let network = format!("network = {{ delay_ms = {delay}, jitter_ms = {delay} }}");
    let mut call = Incident::by_hand_with(4, &format!("seed = {seed}\n{network}"));
    let ann = call.start_from(0, &team.join("Ann")).operate(0, |it, _| it.addresses()[0]);
    let mut others = [(1, "Cat"), (2, "Kim"), (3, "Lou")];
    others.rotate_left(seed % 3);
    for (peer, name) in others {
        call.advance(apart).start_from(peer, &team.join(name));
        call.operate(peer, |it, _| it.add_typed(ann));
    }
    (0..50).any(|_| {
        call.advance(100);
        (0..4).all(|peer| call.members(peer).len() == 4)
    })
}

#[test]
fn a_team_that_upgrades_comes_together_in_whatever_order_it_starts() {
    let cases = (0..40).map(|it| (it, [0, 5, 20, 60, 200][it % 5], [0, 1, 5, 20][it % 4]));
    assert_eq!(Vec::from_iter(cases.filter(|it| !come_together(it.0, it.1, it.2))), []);
}
