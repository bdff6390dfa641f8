//! What a leaf says about its holder.
//!
//! The signature key is the device's own identity and the basic credential is the incarnation,
//! which serves in one call only. MLS checks each leaf's signature, so only the device can make that
//! claim. The call is not named, since a recovery needs key packages before its successor has an id.

use mls_rs::identity::basic::BasicCredential;
use mls_rs::identity::{CredentialType, SigningIdentity};
use mls_rs::time::MlsTime;
use mls_rs::{ExtensionList, IdentityProvider};
use mls_rs_core::error::IntoAnyError;
use mls_rs_core::identity::MemberValidationContext;
use muster_base::{DeviceId, Incarnation};

use crate::Holder;

/// MLS asks this about every leaf that enters the tree.
#[derive(Clone, Copy)]
pub(crate) struct Credentials;

impl Credentials {
    /// What `holder` puts in its leaf.
    pub fn of(&self, (device, incarnation): Holder) -> SigningIdentity {
        let name = incarnation.0.to_vec();
        SigningIdentity::new(BasicCredential::new(name).into_credential(), device.0.to_vec().into())
    }

    /// The inverse of [`Self::of`].
    pub fn holder(&self, leaf: &SigningIdentity) -> Option<Holder> {
        let incarnation = leaf.credential.as_basic()?.identifier.as_slice();
        let device = leaf.signature_key.as_bytes();
        Some((DeviceId(device.try_into().ok()?), Incarnation(incarnation.try_into().ok()?)))
    }
}

impl IdentityProvider for Credentials {
    type Error = Foreign;

    fn validate_member(
        &self,
        leaf: &SigningIdentity,
        _: Option<MlsTime>,
        _: MemberValidationContext<'_>,
    ) -> Result<(), Foreign> {
        self.holder(leaf).map(drop).ok_or(Foreign)
    }

    fn validate_external_sender(
        &self,
        _: &SigningIdentity,
        _: Option<MlsTime>,
        _: Option<&ExtensionList>,
    ) -> Result<(), Foreign> {
        Err(Foreign)
    }

    /// MLS keeps these unique, so a device holds one leaf at most.
    fn identity(&self, leaf: &SigningIdentity, _: &ExtensionList) -> Result<Vec<u8>, Foreign> {
        Ok(leaf.signature_key.to_vec())
    }

    /// A leaf never changes hands: a new incarnation is removed and added.
    fn valid_successor(
        &self,
        before: &SigningIdentity,
        after: &SigningIdentity,
        _: &ExtensionList,
    ) -> Result<bool, Foreign> {
        Ok(before == after)
    }

    fn supported_types(&self) -> Vec<CredentialType> {
        vec![CredentialType::BASIC]
    }
}

/// The credential is not that of a seat.
#[derive(Debug)]
pub(crate) struct Foreign;

impl IntoAnyError for Foreign {}
