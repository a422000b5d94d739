//! TLS for clients. The files are looked at again when a client connects, at most once a second,
//! so a renewed certificate needs no restart and an idle node no timer.

use crate::config;
use anyhow::{Context, Result};
use parking_lot::Mutex;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio_rustls::TlsAcceptor;

const RELOAD: Duration = Duration::from_secs(1);

pub fn acceptor(files: config::Tls) -> Result<TlsAcceptor> {
    let loaded = Mutex::new((load(&files)?, Instant::now()));
    let config = rustls::ServerConfig::builder_with_provider(Arc::new(default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(Arc::new(Reloading { files, loaded }));
    Ok(Arc::new(config).into())
}

#[derive(Debug)]
struct Reloading {
    files: config::Tls,
    loaded: Mutex<(Arc<CertifiedKey>, Instant)>,
}

impl ResolvesServerCert for Reloading {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let (certificate, at) = &mut *self.loaded.lock();
        if at.elapsed() >= RELOAD {
            *at = Instant::now();
            match load(&self.files) {
                Ok(renewed) => *certificate = renewed,
                Err(error) => tracing::warn!("keeping the last good certificate: {error:#}"),
            }
        }
        Some(certificate.clone())
    }
}

fn load(files: &config::Tls) -> Result<Arc<CertifiedKey>> {
    let (certificate, key) = (files.certificate.display(), files.key.display());
    let chain = CertificateDer::pem_file_iter(&files.certificate).and_then(Iterator::collect);
    let chain = chain.with_context(|| format!("cannot read PEM certificates from {certificate}"))?;
    let secret = PrivateKeyDer::from_pem_file(&files.key);
    let secret = secret.with_context(|| format!("cannot read a PEM private key from {key}"))?;
    let pair = CertifiedKey::from_der(chain, secret, &default_provider());
    pair.map(Arc::new)
        .with_context(|| format!("{key} is not the key of the first certificate in {certificate}"))
}
