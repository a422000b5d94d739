//! TLS for clients, with the operator's certificate or else with the node's own key.
//!
//! The certificate's files are looked at again when a client connects, at most once a second, so a renewed one
//! needs no restart and an idle node no timer.

use crate::{config, keyfile};
use anyhow::{Context, Result};
use keelway_format::SecretKey;
use parking_lot::Mutex;
use rustls::crypto::aws_lc_rs::{default_provider, sign::any_eddsa_type};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio_rustls::TlsAcceptor;
use x509_cert::der::Decode;
use zeroize::Zeroizing;

const RELOAD: Duration = Duration::from_secs(1);

pub fn acceptor(certificate: Option<Arc<Certificate>>, key: &SecretKey) -> Result<TlsAcceptor> {
    let resolver: Arc<dyn ResolvesServerCert> = match certificate {
        Some(certificate) => certificate,
        None => Arc::new(SingleCertAndKey::from(self_signed(key)?)),
    };
    let config = rustls::ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(resolver);
    Ok(Arc::new(config).into())
}

/// Wraps the node's key in a certificate, since few TLS libraries take a bare one. Clients look only at the key.
fn self_signed(key: &SecretKey) -> Result<CertifiedKey> {
    let secret = keyfile::pkcs8(key);
    let pair = Zeroizing::new(rcgen::KeyPair::from_pkcs8_der_and_sign_algo(
        &secret[..].into(),
        &rcgen::PKCS_ED25519,
    )?);
    let mut params = rcgen::CertificateParams::default();
    params.distinguished_name.push(rcgen::DnType::CommonName, key.public().to_string());
    let certificate = params.self_signed(&*pair)?.into();
    Ok(CertifiedKey::new(vec![certificate], any_eddsa_type(&secret[..].into())?))
}

/// The operator's certificate.
#[derive(Debug)]
pub struct Certificate {
    files: config::Tls,
    loaded: Mutex<(Loaded, Instant)>,
}

#[derive(Clone, Debug)]
struct Loaded {
    pair: Arc<CertifiedKey>,
    /// Since the Unix epoch.
    expires: Duration,
}

impl Certificate {
    pub fn open(files: config::Tls) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { loaded: Mutex::new((load(&files)?, Instant::now())), files }))
    }

    /// When the one that clients are shown expires, since the Unix epoch.
    pub fn expires(&self) -> Duration {
        self.current().expires
    }

    fn current(&self) -> Loaded {
        let (loaded, at) = &mut *self.loaded.lock();
        if at.elapsed() >= RELOAD {
            *at = Instant::now();
            match load(&self.files) {
                Ok(renewed) => *loaded = renewed,
                Err(error) => tracing::warn!("keeping the last good certificate: {error:#}"),
            }
        }
        loaded.clone()
    }
}

impl ResolvesServerCert for Certificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current().pair)
    }
}

fn load(files: &config::Tls) -> Result<Loaded> {
    let (certificate, key) = (files.certificate.display(), files.key.display());
    let chain = CertificateDer::pem_file_iter(&files.certificate).and_then(Iterator::collect);
    let chain = chain.with_context(|| format!("cannot read PEM certificates from {certificate}"))?;
    let secret = PrivateKeyDer::from_pem_file(&files.key);
    let secret = secret.with_context(|| format!("cannot read a PEM private key from {key}"))?;
    let pair = CertifiedKey::from_der(chain, secret, &default_provider())
        .with_context(|| format!("{key} is not the key of the first certificate in {certificate}"))?;
    let expires = expiry(&pair.cert)
        .with_context(|| format!("cannot read the dates of the first certificate in {certificate}"))?;
    Ok(Loaded { expires, pair: pair.into() })
}

/// The first of its dates at which a chain may fail. An issuer that has expired already may be one that clients pass
/// over, but nothing here can tell.
fn expiry(chain: &[CertificateDer]) -> Option<Duration> {
    let end = |der: &CertificateDer| {
        Some(
            x509_cert::Certificate::from_der(der)
                .ok()?
                .tbs_certificate()
                .validity()
                .not_after
                .to_unix_duration(),
        )
    };
    let (first, issuers) = chain.split_first()?;
    Some(issuers.iter().filter_map(end).fold(end(first)?, Duration::min))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_expires_with_the_first_of_its_certificates() {
        let until = |year| {
            let mut params = rcgen::CertificateParams::default();
            params.not_after = rcgen::date_time_ymd(year, 1, 1);
            params.self_signed(&rcgen::KeyPair::generate().unwrap()).unwrap().der().clone()
        };
        let soon = expiry(&[until(2040)]);
        assert!(soon.is_some() && soon < expiry(&[until(2041)]));
        assert_eq!([expiry(&[until(2041), until(2040)]), expiry(&[until(2040), until(2041)])], [soon; 2]);
    }
}
