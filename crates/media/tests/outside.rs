//! An outsider's check that Muster speaks standard MLS and SFrame.
//!
//! The outsider shares no cryptography with Muster. Its MLS is `openmls`, its primitives are
//! RustCrypto's, and its SFrame is written out below from RFC 9605.

use muster_base::{BranchId, DeviceId, Digest, Identity, Incarnation, Random};
use muster_keys::{Epoch, Holder, Keying, Keyring};
use muster_media::{Frame, FrameKey};
use muster_membership::{Charter, Content, Seat, View, ViewNumber};
use openmls::prelude::tls_codec::{Deserialize, Serialize};
use openmls::prelude::*;
use openmls_basic_credential::SignatureKeyPair;
use openmls_rust_crypto::{OpenMlsRustCrypto, RustCrypto};

const CALL: BranchId = BranchId([7; 16]);
const OUTSIDER: u8 = 100;

#[test]
fn an_outsider_hears_the_views_that_seat_it_and_no_others() {
    let mut call = Call::founded();
    call.change(&[], &[&keyring(1).key_package(), &keyring(2).key_package()]);
    let before = call.speak();

    let mut outsider = Outsider::new();
    let package = outsider.key_package();
    assert!(keyring(0).accepts(&package, holder(OUTSIDER)));
    let keying = call.change(&[], &[&package]);
    let mut group = outsider.join(&keying, &call.epoch.tree());
    outsider.hears(&group, &call);

    // An add without a path, a removal, a replaced seat, a mixed batch, and a bare path.
    let changes: [(&[u8], &[u8]); 5] =
        [(&[], &[3]), (&[1], &[]), (&[2], &[2]), (&[3], &[4, 5, 6]), (&[], &[])];
    for (removes, adds) in changes {
        let packages: Vec<_> = adds.iter().map(|&name| keyring(name).key_package()).collect();
        let keying = call.change(removes, &Vec::from_iter(packages.iter().map(Vec::as_slice)));
        outsider.follow(&mut group, &keying).unwrap();
        outsider.hears(&group, &call);
    }

    // It commits too, and our side follows. So the last steps run on a tree that both have shaped.
    call.follow(&outsider.commit(&mut group));
    outsider.hears(&group, &call);

    let keying = call.change(&[OUTSIDER], &[]);
    outsider.follow(&mut group, &keying).unwrap();
    assert!(!group.is_active() && outsider.export(&group).is_none());
    let after = call.speak();
    assert!(outsider.follow(&mut group, &call.change(&[4], &[])).is_none());

    assert_eq!(outsider.secrets.len(), 7);
    for (view, sframe, _) in before.into_iter().chain(after).chain(call.speak()) {
        assert!(outsider.secrets.iter().all(|secret| decrypt(secret, view, &sframe).is_none()));
    }
}

fn identity(name: u8) -> Identity {
    Identity::from_seed(&[name; 32])
}

fn holder(name: u8) -> Holder {
    (identity(name).device(), Incarnation([name; 32]))
}

fn keyring(name: u8) -> Keyring {
    Keyring::new(&identity(name), holder(name).1, Random::from_seed([name; 32]))
}

/// Muster's side: the leader's epoch, and the number of its view.
struct Call {
    epoch: Epoch,
    number: ViewNumber,
}

impl Call {
    fn founded() -> Self {
        // Numbers pass 255 on the way, which lengthens the key id in the header.
        Self { epoch: keyring(0).found(&[]).unwrap().0, number: ViewNumber(250) }
    }

    fn change(&mut self, removes: &[u8], adds: &[&[u8]]) -> Keying {
        let removes: Vec<DeviceId> = removes.iter().map(|&name| holder(name).0).collect();
        let (epoch, keying) = self.epoch.commit(&removes, adds).unwrap();
        *self = Self { epoch, number: self.number.next() };
        keying
    }

    fn follow(&mut self, keying: &Keying) {
        *self = Self { epoch: self.epoch.follow(keying).unwrap(), number: self.number.next() };
    }

    /// Frames from every seat, with counters of every length: the view's hash, sealed, and plain.
    fn speak(&self) -> Vec<(Digest, Vec<u8>, Vec<u8>)> {
        let view = self.view();
        let key = FrameKey::new(&view, &self.epoch.secret());
        let mut frames = Vec::new();
        for seat in 0..view.seats.len() as u8 {
            let mut sealer = key.sealer(seat.into());
            for sequence in [0, 7, 8, 256, 70_000, 1 << 31] {
                let frame = Frame { sequence, payload: format!("{seat} says {sequence}").into() };
                frames.push((view.hash(), sealer.seal(&frame).unwrap(), frame.payload));
            }
        }
        frames
    }

    fn view(&self) -> View {
        let name = || "name".parse().unwrap();
        let seat = |(device, incarnation)| Seat {
            stay: Default::default(),
            device,
            incarnation,
            key: Default::default(),
            kind: Default::default(),
            name: name(),
            since: self.number,
        };
        View::unchecked(Content {
            elsewhere: Vec::new(),
            hang_ups: 0,
            lines: Default::default(),
            charter: Charter {
                branch_id: CALL,
                name: name(),
                ask: false,
                rung: false,
                channel: None,
                ancestors: Vec::new(),
            }
            .into(),
            number: self.number,
            previous: Digest([0; 32]),
            seats: self.epoch.holders().into_iter().map(|holder| seat(holder).into()).collect(),
            leader: holder(0).0,
            barred: Default::default(),
            absent: Vec::new(),
            tickets: Vec::new(),
            step: Digest([0; 32]),
            course: Default::default(),
        })
    }
}

/// A member built on `openmls`, which keeps every secret that it ever exported.
struct Outsider {
    provider: OpenMlsRustCrypto,
    signer: SignatureKeyPair,
    secrets: Vec<Vec<u8>>,
}

impl Outsider {
    fn new() -> Self {
        let public = holder(OUTSIDER).0.0.to_vec();
        let signer =
            SignatureKeyPair::from_raw(SignatureScheme::ED25519, vec![OUTSIDER; 32], public);
        Self { provider: OpenMlsRustCrypto::default(), signer, secrets: Vec::new() }
    }

    fn key_package(&self) -> Vec<u8> {
        let name = holder(OUTSIDER).1.0.to_vec();
        let credential = CredentialWithKey {
            credential: BasicCredential::new(name).into(),
            signature_key: self.signer.public().into(),
        };
        let suite = Ciphersuite::MLS_128_DHKEMX25519_AES128GCM_SHA256_Ed25519;
        // Muster's clock stands at 0, so a package must be valid from then on.
        let builder = KeyPackage::builder().key_package_lifetime(Lifetime::init(0, 1 << 40));
        let bundle = builder.build(suite, &self.provider, &self.signer, credential).unwrap();
        MlsMessageOut::from(bundle).tls_serialize_detached().unwrap()
    }

    fn join(&self, keying: &Keying, tree: &[u8]) -> MlsGroup {
        let message = MlsMessageIn::tls_deserialize_exact(&keying.welcome).unwrap();
        let MlsMessageBodyIn::Welcome(welcome) = message.extract() else { panic!("no Welcome") };
        let tree = RatchetTreeIn::tls_deserialize_exact(tree).unwrap();
        let config =
            MlsGroupJoinConfig::builder().wire_format_policy(PURE_PLAINTEXT_WIRE_FORMAT_POLICY);
        StagedWelcome::new_from_welcome(&self.provider, &config.build(), welcome, Some(tree))
            .and_then(|staged| staged.into_group(&self.provider))
            .unwrap()
    }

    fn follow(&self, group: &mut MlsGroup, keying: &Keying) -> Option<()> {
        let message = MlsMessageIn::tls_deserialize_exact(&keying.commit).unwrap();
        let message = message.try_into_protocol_message().unwrap();
        let processed = group.process_message(&self.provider, message).ok()?;
        let ProcessedMessageContent::StagedCommitMessage(commit) = processed.into_content() else {
            panic!("no commit")
        };
        group.merge_staged_commit(&self.provider, *commit).ok()
    }

    fn commit(&self, group: &mut MlsGroup) -> Keying {
        let bundle = group.self_update(&self.provider, &self.signer, Default::default()).unwrap();
        group.merge_pending_commit(&self.provider).unwrap();
        Keying { commit: bundle.commit().tls_serialize_detached().unwrap(), welcome: Vec::new() }
    }

    fn export(&self, group: &MlsGroup) -> Option<Vec<u8>> {
        group.export_secret(self.provider.crypto(), "SFrame 1.0 Base Key", &[], 32).ok()
    }

    /// Asserts that it has the call's members and secret, and can decrypt every speaker.
    fn hears(&mut self, group: &MlsGroup, call: &Call) {
        let devices = call.epoch.holders().into_iter().map(|(device, _)| device.0.to_vec());
        assert!(group.members().map(|member| member.signature_key).eq(devices));
        let secret = self.export(group).unwrap();
        assert_eq!(secret, *call.epoch.secret().0);
        for (view, sframe, plain) in call.speak() {
            assert_eq!(decrypt(&secret, view, &sframe), Some(plain));
        }
        self.secrets.push(secret);
    }
}

/// RFC 9605, sections 4.3 and 4.4, for AES_128_GCM_SHA256_128 and no metadata.
fn decrypt(exported: &[u8], view: Digest, sframe: &[u8]) -> Option<Vec<u8>> {
    let crypto = RustCrypto::default();
    let hkdf = |salt: &[u8], ikm: &[u8], info: &[u8], length| {
        let key = crypto.hkdf_extract(HashType::Sha2_256, salt, ikm).unwrap();
        crypto
            .hkdf_expand(HashType::Sha2_256, key.as_slice(), info, length)
            .unwrap()
            .as_slice()
            .to_vec()
    };
    // Muster's one step of its own: the base key is bound to the view.
    let base_key = hkdf(&view.0, exported, b"muster frames", 32);

    // Each half of the first byte is a value under 8, or a flag and one less than a length.
    let mut ciphertext = &sframe[1..];
    let [kid, counter] = [sframe[0] >> 4, sframe[0] & 15].map(|half| match usize::from(half) {
        0..8 => u64::from(half),
        flagged => {
            let bytes = ciphertext.split_off(..flagged - 7).unwrap();
            bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
        }
    });
    let header = &sframe[..sframe.len() - ciphertext.len()];

    let derive = |label: &[u8], length| {
        hkdf(&[], &base_key, &[label, &kid.to_be_bytes(), &4_u16.to_be_bytes()].concat(), length)
    };
    let key = derive(b"SFrame 1.0 Secret key ", 16);
    let mut nonce = derive(b"SFrame 1.0 Secret salt ", 12);
    nonce[4..].iter_mut().zip(counter.to_be_bytes()).for_each(|(salt, byte)| *salt ^= byte);
    crypto.aead_decrypt(AeadType::Aes128Gcm, &key, ciphertext, &nonce, header).ok()
}
