//! Mutual TLS 1.3 by node key, with raw public keys (RFC 7250) and so no certificates.
//!
//! The handshake proves that each end holds the key that it shows. Its caller decides whether that
//! key is the one it dialled, or is in the address book, before a byte of data passes. Each end has an
//! ALPN name for each version that it speaks, which also holds the network ID. They agree on the highest that they
//! share, and the handshake fails if there is none.

use crate::keyfile;
use anyhow::{Context, Result, ensure};
use keelway_client::PUBLIC_KEY_DER;
use keelway_format::{NsId, PublicKey, SecretKey};
use keelway_roster::version::Version;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    AlertDescription, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig,
    SignatureScheme,
};
use std::ops::RangeInclusive;
use std::sync::Arc;
use tokio::{io::BufReader, net::TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

/// Without a buffer, rustls reads 4 KiB a system call.
const READ_BYTES: usize = 32 << 10;

pub type Stream = TlsStream<BufReader<TcpStream>>;

pub struct Tls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl Tls {
    pub fn new(key: &SecretKey, network: NsId, versions: RangeInclusive<Version>) -> Result<Self> {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
            kx_groups: vec![aws_lc_rs::kx_group::X25519],
            ..aws_lc_rs::default_provider()
        });
        let secret = keyfile::pkcs8(key);
        let public = CertificateDer::from([PUBLIC_KEY_DER, &key.public().0].concat());
        let own =
            Arc::new(CertifiedKey::new(vec![public], aws_lc_rs::sign::any_eddsa_type(&secret[..].into())?));
        let verifier = Arc::new(Possession(provider.signature_verification_algorithms));
        // The acceptor takes the first of its own that the dialler has too.
        let protocol =
            Vec::from_iter(versions.rev().map(|version| format!("keelway/{version}/{network}").into_bytes()));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(own.clone())));
        client.alpn_protocols = protocol.clone();
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(own)));
        server.alpn_protocols = protocol;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }

    pub async fn connect(&self, stream: TcpStream, peer: PublicKey) -> Result<Stream> {
        let name = ServerName::from(stream.peer_addr()?.ip());
        let handshake = self.connector.connect(name, BufReader::with_capacity(READ_BYTES, stream));
        let stream = handshake.await.context("no node of this network and version answers there")?.into();
        let found = proved_key(&stream)?;
        ensure!(found == peer, OtherKey(found));
        Ok(stream)
    }

    pub async fn accept(&self, stream: TcpStream) -> Result<(Stream, PublicKey)> {
        let handshake = self.acceptor.accept(BufReader::with_capacity(READ_BYTES, stream));
        let stream = handshake.await.context("it is no node of this network and version")?.into();
        let key = proved_key(&stream)?;
        Ok((stream, key))
    }
}

#[derive(Debug)]
pub struct OtherKey(pub PublicKey);

impl std::fmt::Display for OtherKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the node at that address has another key, {}", self.0)
    }
}

/// Whether a handshake failed because the node at the other end shares no version with this one, or is of another network.
pub fn is_mismatch(error: &anyhow::Error) -> bool {
    let cause = error.downcast_ref::<std::io::Error>().and_then(|io| io.get_ref()?.downcast_ref());
    matches!(
        cause,
        Some(Error::AlertReceived(AlertDescription::NoApplicationProtocol) | Error::NoApplicationProtocol)
    )
}

/// The version that the two ends have agreed on.
pub fn version(stream: &Stream) -> Option<Version> {
    str::from_utf8(stream.get_ref().1.alpn_protocol()?).ok()?.split('/').nth(1)?.parse().ok()
}

/// Bytes that only the two ends of this connection know.
pub fn shared_secret<const N: usize>(stream: &Stream, label: &[u8]) -> Result<[u8; N]> {
    Ok(match stream {
        TlsStream::Client(stream) => stream.get_ref().1.export_keying_material([0; N], label, None)?,
        TlsStream::Server(stream) => stream.get_ref().1.export_keying_material([0; N], label, None)?,
    })
}

fn proved_key(stream: &Stream) -> Result<PublicKey> {
    let (_, state) = stream.get_ref();
    ensure!(state.alpn_protocol().is_some(), "it named no network");
    let shown = state.peer_certificates().and_then(|chain| chain.first()?.strip_prefix(PUBLIC_KEY_DER));
    shown.and_then(|key| key.try_into().ok()).map(PublicKey).context("it showed no Ed25519 key")
}

/// Takes any key whose holder signs the handshake.
#[derive(Debug)]
struct Possession(WebPkiSupportedAlgorithms);

/// The part that rustls's two verifier traits share.
macro_rules! check_possession {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            verify_tls13_signature_with_raw_key(message, &key.as_ref().into(), signature, &self.0)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Possession {
    check_possession!();

    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for Possession {
    check_possession!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use keelway_roster::version::on_links;

    type Ends = (Result<Stream>, Result<(Stream, PublicKey)>);

    fn key(seed: u8) -> SecretKey {
        SecretKey::from_seed([seed; 32])
    }

    /// Node 1, of `network`, dials what it takes for node `expected` and reaches node 2 of network 0.
    async fn dial(network: u8, expected: u8) -> Ends {
        dial_speaking(network, expected, [10, 10]).await
    }

    async fn dial_speaking(network: u8, expected: u8, [own, others]: [Version; 2]) -> Ends {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let far = listener.accept().await.unwrap().0;
        let dialler = Tls::new(&key(1), NsId([network; 32]), on_links(own)).unwrap();
        let acceptor = Tls::new(&key(2), NsId([0; 32]), on_links(others)).unwrap();
        tokio::join!(dialler.connect(near, key(expected).public()), acceptor.accept(far))
    }

    #[tokio::test]
    async fn each_end_learns_the_others_key() {
        let (near, far) = dial(0, 2).await;
        assert!(near.is_ok());
        assert_eq!(far.unwrap().1, key(1).public());
    }

    #[tokio::test]
    async fn neighbouring_releases_agree_on_the_highest_version_that_they_share() {
        for (spoken, agreed) in [([11, 10], 10), ([10, 11], 10), ([11, 11], 11), ([12, 11], 11)] {
            let (near, far) = dial_speaking(0, 2, spoken).await;
            for end in [near.unwrap(), far.unwrap().0] {
                assert_eq!(version(&end), Some(agreed));
            }
        }
        let (near, far) = dial_speaking(0, 2, [10, 12]).await;
        assert!(is_mismatch(&near.unwrap_err()) && is_mismatch(&far.unwrap_err()));
    }

    #[tokio::test]
    async fn another_key_or_another_network_is_refused() {
        let wrong_key = dial(0, 3).await.0.unwrap_err();
        assert!(wrong_key.to_string().contains("another key") && !is_mismatch(&wrong_key));
        let (near, far) = dial(9, 2).await;
        assert!(is_mismatch(&near.unwrap_err()) && is_mismatch(&far.unwrap_err()));
    }
}
