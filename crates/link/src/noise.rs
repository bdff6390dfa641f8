//! The Noise handshake of a knock, with its ephemeral key drawn from a seed.

use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash};
use snow::{Builder, HandshakeState};
use zeroize::Zeroizing;

use crate::{CallId, Digest, Random};

const PROTOCOL: &str = "Noise_NNpsk0_25519_ChaChaPoly_SHA256";
/// What Noise adds to each of the two messages: an ephemeral key and an AEAD tag.
pub(crate) const OVERHEAD: usize = 32 + 16;

/// Determines one end's ephemeral key.
pub(crate) type Seed = Zeroizing<[u8; 32]>;

pub(crate) fn initiator(gate: &CallId, seed: &Seed) -> HandshakeState {
    start(gate, seed, |builder| builder.build_initiator())
}

pub(crate) fn responder(gate: &CallId, seed: &Seed) -> HandshakeState {
    start(gate, seed, |builder| builder.build_responder())
}

/// Appends the handshake's next message to `datagram`.
pub(crate) fn write(state: &mut HandshakeState, payload: &[u8], datagram: &mut Vec<u8>) {
    let start = datagram.len();
    datagram.resize(start + OVERHEAD + payload.len(), 0);
    state.write_message(payload, &mut datagram[start..]).expect("it is our turn, and it fits");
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
    gate: &CallId,
    seed: &Seed,
    build: impl FnOnce(Builder) -> Result<HandshakeState, snow::Error>,
) -> HandshakeState {
    let key = Zeroizing::new(Digest::of("muster knock gate 1", gate).0);
    let protocol = PROTOCOL.parse().expect("a valid protocol name");
    let builder = Builder::with_resolver(protocol, Box::new(Seeded(seed.clone())));
    builder.psk(0, &key).and_then(build).expect("the protocol's primitives are built in")
}

/// The library's own primitives, with our randomness.
struct Seeded(Seed);

impl CryptoResolver for Seeded {
    fn resolve_rng(&self) -> Option<Box<dyn snow::types::Random>> {
        Some(Box::new(Generator(Random::from_seed(*self.0))))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

struct Generator(Random);

impl snow::types::Random for Generator {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill(bytes);
        Ok(())
    }
}
