//! Gives the Noise library aws-lc's primitives, which are faster than its own and wipe their keys.
//!
//! The library does not wipe its chaining key. That opens one knock and its answer, and no link.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::digest::{Context, SHA256};
use snow::Error;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};

use super::Seed;
use crate::seal::{IncarnationSecret, nonce};

/// The primitives of one handshake, whose only randomness is its ephemeral key.
pub(super) struct Seeded(pub Seed);

impl CryptoResolver for Seeded {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(Self(self.0.clone())))
    }

    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(X25519::default()))
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        Some(Box::new(Sha256(Context::new(&SHA256))))
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        Some(Box::new(ChaChaPoly(None)))
    }
}

impl Random for Seeded {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Error> {
        bytes.copy_from_slice(self.0.get(..bytes.len()).ok_or(Error::Rng)?);
        Ok(())
    }
}

#[derive(Default)]
struct X25519 {
    seed: Seed,
    secret: Option<IncarnationSecret>,
}

impl Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        32
    }

    fn priv_len(&self) -> usize {
        32
    }

    fn set(&mut self, private: &[u8]) {
        self.seed.copy_from_slice(private);
        self.secret = Some(IncarnationSecret::from_seed(&self.seed));
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        let mut seed = Seed::default();
        random.try_fill_bytes(&mut *seed).map(|()| self.set(&*seed))
    }

    fn pubkey(&self) -> &[u8] {
        self.secret.as_ref().map_or(&[0; 32], |secret| &secret.incarnation.0)
    }

    fn privkey(&self) -> &[u8] {
        &*self.seed
    }

    fn dh(&self, public: &[u8], out: &mut [u8]) -> Result<(), Error> {
        let (secret, public) = self.secret.as_ref().zip(public.first_chunk()).ok_or(Error::Dh)?;
        secret.agree(public, |shared| out[..32].copy_from_slice(shared)).ok_or(Error::Dh)
    }
}

struct Sha256(Context);

impl Hash for Sha256 {
    fn name(&self) -> &'static str {
        "SHA256"
    }

    fn block_len(&self) -> usize {
        64
    }

    fn hash_len(&self) -> usize {
        32
    }

    fn reset(&mut self) {
        self.0 = Context::new(&SHA256);
    }

    fn input(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn result(&mut self, out: &mut [u8]) {
        out[..32].copy_from_slice(self.0.clone().finish().as_ref());
    }
}

struct ChaChaPoly(Option<LessSafeKey>);

impl Cipher for ChaChaPoly {
    fn name(&self) -> &'static str {
        "ChaChaPoly"
    }

    fn set(&mut self, key: &[u8; 32]) {
        self.0 = UnboundKey::new(&CHACHA20_POLY1305, key).ok().map(LessSafeKey::new);
    }

    fn encrypt(&self, counter: u64, header: &[u8], plain: &[u8], out: &mut [u8]) -> usize {
        let (key, mut text) = (self.0.as_ref().expect("keyed before use"), plain.to_vec());
        let nonce = Nonce::assume_unique_for_key(nonce(counter.to_le_bytes()));
        key.seal_in_place_append_tag(nonce, Aad::from(header), &mut text).expect("it is short");
        out[..text.len()].copy_from_slice(&text);
        text.len()
    }

    fn decrypt(
        &self,
        counter: u64,
        header: &[u8],
        sealed: &[u8],
        out: &mut [u8],
    ) -> Result<usize, Error> {
        let (key, mut text) = (self.0.as_ref().ok_or(Error::Decrypt)?, sealed.to_vec());
        let nonce = Nonce::assume_unique_for_key(nonce(counter.to_le_bytes()));
        let plain = key.open_in_place(nonce, Aad::from(header), &mut text);
        let plain = plain.map_err(|_| Error::Decrypt)?;
        out.get_mut(..plain.len()).ok_or(Error::Decrypt)?.copy_from_slice(plain);
        Ok(plain.len())
    }
}
