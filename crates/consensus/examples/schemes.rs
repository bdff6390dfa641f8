//! What a certificate costs under each signature scheme. `journal/seat-keys.md` has the results.
//!
//! ```sh
//! cargo run --release -p muster-consensus --example schemes
//! ```

use std::hint::black_box;
use std::time::Instant;

use blst::{BLST_ERROR, MultiPoint};
use muster_base::{Digest, Identity};

const TAG: &[u8] = b"BLS_SIG_MUSTER_BENCH";
const VOTE: &[u8] = &[7; 80];
/// What one datagram carries.
const PACKET: usize = 1_150;

/// The least of many runs, in microseconds.
fn time<T>(mut work: impl FnMut() -> T) -> u128 {
    let run = |_| {
        let start = Instant::now();
        black_box(work());
        start.elapsed().as_micros()
    };
    (0..60).map(run).min().expect("some runs")
}

fn row(scheme: &str, members: usize, key: usize, bytes: usize, [sign, count, check]: [u128; 3]) {
    let (keys, packets) = (key * members, bytes.div_ceil(PACKET));
    println!(
        "| {members} | {scheme} | {bytes} | {packets} | {keys} | {sign} | {count} | {check} |"
    );
}

fn seed(seat: usize) -> [u8; 32] {
    Digest::of("seed", &seat).0
}

fn ed25519(members: usize) {
    let voters: Vec<_> = (0..=members / 2).map(|seat| Identity::from_seed(&seed(seat))).collect();
    let votes: Vec<_> = voters.iter().map(|it| (it.device(), it.sign("vote", VOTE))).collect();
    let check = time(|| assert!(votes.iter().all(|(key, vote)| key.signed("vote", VOTE, vote))));
    let sign = time(|| voters[0].sign("vote", VOTE));
    row("Ed25519", members, 32, 65 * votes.len(), [sign, check, check]);
}

macro_rules! bls {
    ($variant:ident, $name:literal, $members:expr) => {{
        use blst::$variant::{AggregatePublicKey, AggregateSignature, SecretKey, Signature};
        let secret = |seat| SecretKey::key_gen(&seed(seat), &[]).expect("32 bytes");
        let secrets: Vec<_> = (0..=$members / 2).map(secret).collect();
        let keys: Vec<_> = secrets.iter().map(SecretKey::sk_to_pk).collect();
        let votes: Vec<_> = secrets.iter().map(|it| it.sign(VOTE, TAG, &[]).compress()).collect();
        let weights: Vec<u8> = (0..keys.len()).flat_map(|it| seed(it)[..16].to_vec()).collect();
        let sign = time(|| secrets[0].sign(VOTE, TAG, &[]));
        for (weighted, defence) in [(false, "proofs of possession"), (true, "weights")] {
            let add = || {
                let read = votes.iter().map(|vote| Signature::uncompress(vote).expect("a point"));
                let read: Vec<_> = read.collect();
                let sum: AggregateSignature =
                    if weighted { read.mult(&weights, 128) } else { read.add() };
                sum.to_signature()
            };
            let check = |sum: Signature| {
                let key: AggregatePublicKey =
                    if weighted { keys.mult(&weights, 128) } else { keys.add() };
                let verdict = sum.verify(true, VOTE, TAG, &[], &key.to_public_key(), false);
                assert_eq!(verdict, BLST_ERROR::BLST_SUCCESS);
            };
            let (sum, bytes) = (add(), votes[0].len() + $members.div_ceil(8));
            let times = [sign, time(|| check(add())), time(|| check(sum))];
            row(&format!("{}, {defence}", $name), $members, keys[0].compress().len(), bytes, times);
        }
    }};
}

fn main() {
    println!("| Members | Scheme | Bytes | Packets | Keys in a view | Sign | Count | Check |");
    for members in [4_usize, 30, 60, 128] {
        ed25519(members);
        bls!(min_sig, "BLS, short signatures", members);
        bls!(min_pk, "BLS, short keys", members);
    }
}
