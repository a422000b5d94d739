//! Checks whom a TLS handshake has reached: the holder of a node's key, or of a certificate for the host.

use keelway_format::PublicKey;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
use rustls::crypto::{self, CryptoProvider};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use std::sync::{Arc, LazyLock, Mutex, OnceLock};
use std::time::{Duration, Instant};
use tokio_websockets::Connector;

/// The DER that comes before an Ed25519 public key (RFC 8410).
pub const PUBLIC_KEY_DER: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| crypto::aws_lc_rs::default_provider().into());

/// The authorities that the host trusts. They are read again now and then, since a client may run for years.
fn system_roots() -> Arc<RootCertStore> {
    const FRESH_FOR: Duration = Duration::from_secs(10);
    static LAST: Mutex<Option<(Arc<RootCertStore>, Instant)>> = Mutex::new(None);
    let read = || {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        (roots.into(), Instant::now())
    };
    let mut last = LAST.lock().expect("no panic");
    last.take_if(|(_, read_at)| read_at.elapsed() > FRESH_FOR);
    last.get_or_insert_with(read).0.clone()
}

/// The judge of one handshake. A certificate counts even where a key is expected, so that URLs keep working
/// when their node is given one.
#[derive(Debug)]
pub(crate) struct Identity {
    expected: Option<PublicKey>,
    refused: OnceLock<PublicKey>,
    certified: OnceLock<()>,
}

impl Identity {
    pub fn new(expected: Option<PublicKey>) -> Arc<Self> {
        Arc::new(Self { expected, refused: OnceLock::new(), certified: OnceLock::new() })
    }

    pub fn connector(self: &Arc<Self>) -> Connector {
        let config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_safe_default_protocol_versions()
            .expect("the provider has the default versions")
            .dangerous()
            .with_custom_certificate_verifier(self.clone())
            .with_no_client_auth();
        Connector::Rustls(Arc::new(config).into())
    }

    /// Whether an authority has vouched for the host.
    pub fn is_certified(&self) -> bool {
        self.certified.get().is_some()
    }

    /// The Ed25519 key in a certificate that was refused. Its sender has not proved that it holds it.
    pub fn refused_key(&self) -> Option<PublicKey> {
        self.refused.get().copied()
    }
}

impl ServerCertVerifier for Identity {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        _: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let certificate = ParsedCertificate::try_from(certificate)?;
        let shown = certificate.subject_public_key_info();
        let shown = shown.strip_prefix(PUBLIC_KEY_DER).and_then(|key| key.try_into().ok()).map(PublicKey);
        if shown.is_none() || shown != self.expected {
            let algorithms = PROVIDER.signature_verification_algorithms.all;
            verify_server_cert_signed_by_trust_anchor(&certificate, &system_roots(), chain, now, algorithms)
                .and_then(|()| verify_server_name(&certificate, name))
                .inspect_err(|_| _ = shown.map(|key| self.refused.set(key)))?;
            _ = self.certified.set(());
        }
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls12_signature(
            message,
            certificate,
            signature,
            &PROVIDER.signature_verification_algorithms,
        )
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(
            message,
            certificate,
            signature,
            &PROVIDER.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        PROVIDER.signature_verification_algorithms.supported_schemes()
    }
}
