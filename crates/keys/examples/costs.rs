//! What the key tree costs in bytes, time and memory, beside the work that its rivals would do.
//!
//! ```sh
//! cargo run --release -p muster-keys --example costs [-- warming]
//! ```

use std::hint::black_box;
use std::time::Instant;

use mls_rs::{CipherSuite, CipherSuiteProvider, CryptoProvider};
use mls_rs_crypto_awslc::{AwsLcCryptoProvider, Ecdh};
use mls_rs_crypto_traits::DhType;
use muster_base::{DeviceId, Identity, Incarnation, Random};
use muster_keys::{Epoch, Keyring};

fn main() {
    if std::env::args().nth(1).is_some_and(|word| word == "warming") {
        return [(60, 1), (256, 2), (512, 4)].into_iter().for_each(warming);
    }
    for size in [8, 60, 128] {
        let mut call = Call::cold(size);
        println!("\n{size} members: {} KB of memory for each epoch", call.kilobytes_per_epoch());
        println!(
            "| tree | out | in | commit B | Welcome B | tree B | commit µs | follow µs | join µs |"
        );
        for (out, new) in [(0, 1), (1, 0), (1, 1), (size / 8 + 1, size / 8 + 1)] {
            call.measure("cold", out, new);
        }
        (0..size).rev().for_each(|member| _ = call.change(member, &[], Vec::new()));
        call.measure("warm", 1, 1);
        for replaced in 1..=100 {
            let gone = 1 + call.random.below(size - 1);
            let (device, joiner) = (call.members[gone].0, call.newcomer());
            call.change(0, &[device], vec![joiner]);
            if [5, 10, 20, 50, 100].contains(&replaced) {
                call.measure(&format!("{replaced} replaced"), 1, 1);
            }
        }
        rivals(size);
    }
}

/// How long the commits of a busy call would be if each were made by the neighbour in the tree of one
/// whom it replaces, who can warm most of what that cools. Each view replaces a `batch`.
fn warming((size, batch): (usize, usize)) {
    let mut call = Call::cold(size);
    let lengths = [(); 6].map(|()| {
        let lengths = [(); 20].map(|()| {
            let holders = call.members[0].1.holders();
            let mut pairs = Vec::from_iter(0..size / 2);
            call.random.shuffle(&mut pairs);
            let leaves =
                Vec::from_iter(pairs[..batch].iter().map(|it| 2 * it + call.random.below(2)));
            let by = call.members.iter().position(|it| it.0 == holders[leaves[0] ^ 1].0).unwrap();
            let joiners = (0..batch).map(|_| call.newcomer()).collect();
            call.change(by, &Vec::from_iter(leaves.iter().map(|it| holders[*it].0)), joiners)
        });
        lengths.iter().sum::<usize>() / lengths.len()
    });
    println!("{size} members, {batch} to a view: commits of {lengths:?} B, over 20 views each");
}

/// Every member's epoch. The first is the leader's.
struct Call {
    members: Vec<(DeviceId, Epoch)>,
    random: Random,
}

impl Call {
    /// A call whose leader added everybody, so that no other member has ever committed.
    fn cold(size: usize) -> Self {
        let mut call = Self { members: Vec::new(), random: Random::from_seed([0; 32]) };
        let (device, mut founder) = call.newcomer();
        call.members.push((device, founder.found(&[]).unwrap().0));
        let joiners = (1..size).map(|_| call.newcomer()).collect();
        call.change(0, &[], joiners);
        call
    }

    fn newcomer(&mut self) -> (DeviceId, Keyring) {
        let (identity, life) = (Identity::from_seed(&self.random.bytes()), self.random.bytes());
        let ring = Keyring::new(&identity, Incarnation(life), self.random.fork());
        (identity.device(), ring)
    }

    /// Gives the length of the commit.
    fn change(
        &mut self,
        by: usize,
        removes: &[DeviceId],
        mut joiners: Vec<(DeviceId, Keyring)>,
    ) -> usize {
        let packages: Vec<_> = joiners.iter_mut().map(|(_, ring)| ring.key_package()).collect();
        let adds: Vec<_> = packages.iter().map(Vec::as_slice).collect();
        let (committer, (next, keying)) =
            (self.members[by].0, self.members[by].1.commit(removes, &adds).unwrap());
        let (tree, mut next) = (next.tree(), Some(next));
        self.members.retain(|(device, _)| !removes.contains(device));
        for (device, epoch) in &mut self.members {
            let own = next.take_if(|_| *device == committer);
            *epoch = own.unwrap_or_else(|| epoch.follow(&keying).unwrap());
        }
        for (device, mut ring) in joiners {
            self.members.push((device, ring.join(&keying, &tree).unwrap()));
        }
        keying.commit.len()
    }

    /// Prints the medians of one kind of change by the leader, which is then thrown away.
    fn measure(&mut self, tree_state: &str, out: usize, new: usize) {
        let removes: Vec<_> = self.members.iter().rev().take(out).map(|m| m.0).collect();
        let mut joiners: Vec<_> = (0..new).map(|_| self.newcomer().1).collect();
        let (leader, follower) = (&self.members[0].1, &self.members[1].1);
        let figures = medians(|| {
            let packages: Vec<_> = joiners.iter_mut().map(Keyring::key_package).collect();
            let adds: Vec<_> = packages.iter().map(Vec::as_slice).collect();
            let (commit, (next, keying)) = timed(|| leader.commit(&removes, &adds).unwrap());
            let follow = timed(|| follower.follow(&keying).unwrap()).0;
            let tree = next.tree();
            let join =
                joiners.first_mut().map_or(0, |j| timed(|| j.join(&keying, &tree).unwrap()).0);
            [keying.commit.len(), keying.welcome.len(), tree.len(), commit, follow, join]
        });
        println!(
            "| {tree_state} | {out} | {new} | {} |",
            figures.map(|n| n.to_string()).join(" | ")
        );
    }

    /// From the growth of the resident set, which only Linux tells.
    fn kilobytes_per_epoch(&self) -> usize {
        let resident = || {
            let status = std::fs::read_to_string("/proc/self/status").unwrap();
            let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
            line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap()
        };
        let keying = self.members[0].1.commit(&[], &[]).unwrap().1;
        let before = resident();
        // Leaked, or the next measurement would reuse the pages and see no growth.
        Vec::from_iter((0..1000).map(|_| self.members[1].1.follow(&keying).unwrap())).leak();
        (resident() - before) / 1000
    }
}

/// The bare cryptography of a joiner's check of the tree, and of a rekeying in three other designs.
fn rivals(size: usize) {
    let suite = CipherSuite::CURVE25519_AES128;
    let crypto = AwsLcCryptoProvider::new().cipher_suite_provider(suite).unwrap();
    let (curve, (secret, public)) = (Ecdh::new(suite).unwrap(), crypto.kem_generate().unwrap());
    let row = |name, each: &dyn Fn() -> usize| {
        let [time, bytes] = medians(|| timed(|| (1..size).map(|_| each()).sum::<usize>()).into());
        println!("{name}, for each other member: {bytes} B, {time} µs");
    };
    let identity = Identity::from_seed(&[0; 32]);
    let signature = identity.sign("leaf", &[0_u64; 16]);
    row("one signature check", &|| {
        assert!(identity.device().signed("leaf", &[0_u64; 16], &signature));
        signature.0.len()
    });
    row("one X25519", &|| curve.dh(&secret, &public).unwrap().len());
    row("a key under AES-GCM", &|| {
        crypto.aead_seal(&[1; 16], &[2; 32], None, &[3; 12]).unwrap().len()
    });
    row("a key under HPKE", &|| {
        let sealed = crypto.hpke_seal(&public, &[], None, &[2; 32]).unwrap();
        sealed.kem_output.len() + sealed.ciphertext.len()
    });
}

fn medians<const N: usize>(mut run: impl FnMut() -> [usize; N]) -> [usize; N] {
    let mut runs = [(); 41].map(|()| run());
    std::array::from_fn(|column| {
        runs.sort_by_key(|run| run[column]);
        runs[runs.len() / 2][column]
    })
}

fn timed<T>(work: impl FnOnce() -> T) -> (usize, T) {
    let start = Instant::now();
    let result = black_box(work());
    (start.elapsed().as_micros() as usize, result)
}
