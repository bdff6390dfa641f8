//! The Noise handshake of a knock, with an ephemeral key that the caller draws.

mod primitives;

use muster_base::{BranchId, Digest};
use snow::{Builder, HandshakeState};
use zeroize::Zeroizing;

use self::primitives::Seeded;

const PROTOCOL: &str = "Noise_NNpsk0_25519_ChaChaPoly_SHA256";
/// What Noise adds to each of the two messages: an ephemeral key and an AEAD tag.
pub(crate) const OVERHEAD: usize = 32 + 16;

/// One end's ephemeral key.
pub(crate) type Seed = Zeroizing<[u8; 32]>;

pub(crate) fn initiator(gate: &BranchId, seed: &Seed) -> HandshakeState {
    start(gate, seed, |builder| builder.build_initiator())
}

pub(crate) fn responder(gate: &BranchId, seed: &Seed) -> HandshakeState {
    start(gate, seed, |builder| builder.build_responder())
}

/// Appends the handshake's next message to `datagram`. Fails if the peer's key is a low-order point.
pub(crate) fn write(
    state: &mut HandshakeState,
    payload: &[u8],
    datagram: &mut Vec<u8>,
) -> Option<()> {
    let start = datagram.len();
    datagram.resize(start + OVERHEAD + payload.len(), 0);
    state.write_message(payload, &mut datagram[start..]).ok().map(drop)
}

/// The payload of the handshake's next message, if that is authentic.
pub(crate) fn read(state: &mut HandshakeState, message: &[u8]) -> Option<Vec<u8>> {
    let mut payload = vec![0; message.len()];
    let length = state.read_message(message, &mut payload).ok()?;
    payload.truncate(length);
    Some(payload)
}

/// A hash of all that the handshake has said so far.
pub(crate) fn binding(state: &HandshakeState) -> Digest {
    Digest::of("muster knock binding", state.get_handshake_hash())
}

fn start(
    gate: &BranchId,
    seed: &Seed,
    build: impl FnOnce(Builder) -> Result<HandshakeState, snow::Error>,
) -> HandshakeState {
    let key = Zeroizing::new(Digest::of("muster knock gate 1", gate).0);
    let protocol = PROTOCOL.parse().expect("a valid protocol name");
    let builder = Builder::with_resolver(protocol, Box::new(Seeded(seed.clone())));
    builder.psk(0, &key).and_then(build).expect("the protocol's primitives are built in")
}
