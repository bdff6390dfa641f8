//! A laptop's own certificate authority. It can vouch for one name and for no address, so a phone
//! that trusts it has put nothing else at risk.
//!
//! Some phones ignore the limits in a root. So the root signs one intermediate, which repeats them,
//! and its own key is never kept.

use std::io;
use std::net::TcpStream;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, SystemTime};

use aws_lc_rs::digest::{SHA256, digest};
use data_encoding::{BASE64, HEXLOWER, HEXUPPER};
use muster_base::Random;
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints, date_time_ymd,
};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::PrivateKeyDer;
use rustls::{ServerConfig, ServerConnection, StreamOwned};

/// A server's certificate is good for this long either side of its making, since clocks in the field
/// are often wrong. iOS takes none that lasts over 825 days.
const LEEWAY: Duration = Duration::from_secs(400 * 24 * 3_600);
/// It is made again once the clock is this far from its making, either way. The clock may have been
/// wrong then.
const RENEW_AFTER: Duration = Duration::from_secs(24 * 3_600);

/// The authority, with the key of its intermediate.
#[derive(Clone)]
pub struct Root {
    name: String,
    key: Arc<KeyPair>,
    certificate: Vec<u8>,
    intermediate: Vec<u8>,
}

/// What a server needs to prove that it has the root's name.
pub struct Tls {
    root: Root,
    /// With what the clock read at its making.
    config: Mutex<(Arc<ServerConfig>, SystemTime)>,
}

impl Root {
    /// Makes one, for a name of its own under `.local`.
    pub fn new(random: &mut Random) -> io::Result<Self> {
        let name = format!("muster-{}.local", HEXLOWER.encode(&random.bytes::<4>()));
        let make = || {
            let (root_key, key) = (KeyPair::generate()?, KeyPair::generate()?);
            let certificate = root(&name).self_signed(&root_key)?.der().to_vec();
            let signed =
                intermediate(&name).signed_by(&key, &Issuer::new(root(&name), root_key))?;
            let (key, intermediate) = (key.into(), signed.der().to_vec());
            Ok(Self { name: name.clone(), key, certificate, intermediate })
        };
        make().map_err(io::Error::other::<rcgen::Error>)
    }

    /// Reads what [`Self::text`] wrote.
    pub fn parse(text: &str) -> Option<Self> {
        let [name, key, root, signed] = Vec::from_iter(text.lines())[..] else { return None };
        let [key, root, signed] = [key, root, signed].map(|it| BASE64.decode(it.as_bytes()).ok());
        let (name, key) = (name.into(), Arc::new(key?.try_into().ok()?));
        Some(Self { name, key, certificate: root?, intermediate: signed? })
    }

    /// All of it, the key too.
    pub fn text(&self) -> String {
        let parts = [self.key.serialized_der(), &self.certificate, &self.intermediate];
        format!("{}\n{}", self.name, parts.map(|it| BASE64.encode(it)).join("\n"))
    }

    /// The one name that it vouches for.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// What a handset installs, as DER.
    pub fn certificate(&self) -> &[u8] {
        &self.certificate
    }

    /// The certificate's SHA-256, in the pairs of digits that a phone shows.
    pub fn fingerprint(&self) -> String {
        let hash = digest(&SHA256, &self.certificate);
        Vec::from_iter(hash.as_ref().chunks(1).map(|byte| HEXUPPER.encode(byte))).join(" ")
    }

    /// Makes a key and a certificate for a server.
    pub fn tls(&self) -> io::Result<Tls> {
        self.tls_for(&self.name, SystemTime::now())
    }

    fn tls_for(&self, name: &str, now: SystemTime) -> io::Result<Tls> {
        Ok(Tls { root: self.clone(), config: Mutex::new((self.config(name, now)?, now)) })
    }

    fn config(&self, name: &str, now: SystemTime) -> io::Result<Arc<ServerConfig>> {
        let mut server = CertificateParams::new([name.to_owned()]).map_err(io::Error::other)?;
        server.distinguished_name.push(DnType::CommonName, name);
        server.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        server.use_authority_key_identifier_extension = true;
        (server.not_before, server.not_after) = ((now - LEEWAY).into(), (now + LEEWAY).into());
        let key = KeyPair::generate().map_err(io::Error::other)?;
        let signed = server.signed_by(&key, &Issuer::new(intermediate(&self.name), &*self.key));
        let chain =
            vec![signed.map_err(io::Error::other)?.der().clone(), self.intermediate.clone().into()];
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions();
        let config =
            config.map_err(io::Error::other)?.with_no_client_auth().with_single_cert(chain, key);
        Ok(Arc::new(config.map_err(io::Error::other)?))
    }
}

impl Tls {
    /// The handshake takes place in the first read.
    pub fn accept(&self, stream: TcpStream) -> io::Result<impl io::Read + io::Write + use<>> {
        let mut held = self.config.lock().unwrap_or_else(PoisonError::into_inner);
        let now = SystemTime::now();
        if now.duration_since(held.1).unwrap_or_else(|back| back.duration()) > RENEW_AFTER {
            *held = (self.root.config(&self.root.name, now)?, now);
        }
        let connection = ServerConnection::new(held.0.clone()).map_err(io::Error::other)?;
        Ok(StreamOwned::new(connection, stream))
    }
}

fn root(name: &str) -> CertificateParams {
    authority(name, "Muster", 1)
}

fn intermediate(name: &str) -> CertificateParams {
    authority(name, "Muster laptop", 0)
}

/// One that may have so many others `below` it.
fn authority(name: &str, title: &str, below: u8) -> CertificateParams {
    let mut root = CertificateParams::default();
    root.distinguished_name.push(DnType::CommonName, format!("{title}, only for {name}"));
    root.is_ca = IsCa::Ca(BasicConstraints::Constrained(below));
    root.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    root.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    (root.not_before, root.not_after) = (date_time_ymd(2000, 1, 1), date_time_ymd(2099, 1, 1));
    let addresses = [CidrSubnet::from_v4_prefix([0; 4], 0), CidrSubnet::from_v6_prefix([0; 16], 0)];
    root.name_constraints = Some(NameConstraints {
        permitted_subtrees: vec![GeneralSubtree::DnsName(name.to_owned())],
        excluded_subtrees: addresses.map(GeneralSubtree::IpAddress).into(),
    });
    root
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use rustls::{ClientConfig, ClientConnection, RootCertStore};

    use super::*;

    /// Whether a client that trusts `root` talks to a server with its certificate for `name`, if
    /// the server's clock read `started` as it started.
    fn is_believed(root: &Root, name: &str, started: SystemTime) -> bool {
        let (listener, tls) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), root.tls_for(name, started).unwrap());
        let mut trusted = RootCertStore::empty();
        trusted.add(root.certificate().to_vec().into()).unwrap();
        // As Chrome does on Android.
        trusted.roots[0].name_constraints = None;
        let config = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(trusted)
            .with_no_client_auth();
        let client = ClientConnection::new(config.into(), name.to_owned().try_into().unwrap());
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        std::thread::spawn(move || tls.accept(listener.accept()?.0)?.write_all(b"!"));
        StreamOwned::new(client.unwrap(), stream).read_exact(&mut [0]).is_ok()
    }

    #[test]
    fn a_saved_root_vouches_for_its_own_name_and_for_no_other_name_or_address() {
        let root =
            Root::parse(&Root::new(&mut Random::from_seed([1; 32])).unwrap().text()).unwrap();
        let names =
            [root.name(), "bank.example", "muster-00000000.local", "192.168.1.1", "fd00::1"];
        let believed = names.map(|name| is_believed(&root, name, SystemTime::now()));
        assert_eq!(believed, [true, false, false, false, false]);
    }

    #[test]
    fn a_server_that_started_with_a_wrong_clock_is_believed_once_that_is_right() {
        let root = Root::new(&mut Random::from_seed([1; 32])).unwrap();
        for started in [SystemTime::UNIX_EPOCH, SystemTime::now() + 9 * LEEWAY] {
            assert!(is_believed(&root, root.name(), started));
        }
    }
}
