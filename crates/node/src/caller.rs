//! JSON calls to nodes' client and admin ports.

use crate::Config;
use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::{sync::Arc, time::Duration};
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// An admin port's status lists every replica.
const ANSWER_BYTES: u64 = 256 << 20;
/// Each way, for each call. A node makes many calls at once for its console.
const BUFFER_BYTES: usize = 16 << 10;

#[derive(Clone)]
pub struct Http {
    agent: ureq::Agent,
    answer_bytes: u64,
}

/// A running node's admin port, with the right to command it.
pub struct AdminPort {
    http: Http,
    address: String,
    token: String,
}

impl AdminPort {
    /// Reads the token of the node with these settings, which only that node's user can.
    pub fn of(config: &Config, http: Http) -> Result<Self> {
        let file = config.admin_token_file();
        let token = std::fs::read_to_string(&file).with_context(|| {
            format!(
                "cannot read {}: run this as the node's user, with --config, while it runs",
                file.display()
            )
        })?;
        Ok(Self { http, address: config.admin.listen.to_string(), token })
    }

    pub async fn get<T: DeserializeOwned + Send + 'static>(&self, path: &str) -> Result<T> {
        self.http.call(&self.address, path, Some(&self.token), None).await
    }

    pub async fn post(&self, path: &str, body: Value) -> Result<()> {
        self.http.call::<Value>(&self.address, path, Some(&self.token), Some(body)).await.map(drop)
    }
}

impl Http {
    pub fn new(timeout: Duration) -> Self {
        let roots = rustls_native_certs::load_native_certs().certs;
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()))
            .root_certs(RootCerts::from(roots.iter().map(|root| Certificate::from_der(root).to_owned())));
        let config = ureq::Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false);
        let agent = config
            .max_idle_connections(0)
            .input_buffer_size(BUFFER_BYTES)
            .output_buffer_size(BUFFER_BYTES)
            .timeout_global(Some(timeout))
            .tls_config(tls.build())
            .build();
        Self { agent: agent.into(), answer_bytes: ANSWER_BYTES }
    }

    #[must_use]
    pub fn reading_at_most(self, bytes: usize) -> Self {
        Self { answer_bytes: bytes as u64, ..self }
    }

    pub async fn get<T: DeserializeOwned + Send + 'static>(&self, node: &str, path: &str) -> Result<T> {
        self.call(node, path, None, None).await
    }

    async fn call<T: DeserializeOwned + Send + 'static>(
        &self,
        node: &str,
        path: &str,
        token: Option<&str>,
        body: Option<Value>,
    ) -> Result<T> {
        let node = node.trim_end_matches('/');
        let url = match node.split_once("://") {
            Some((scheme, rest)) => format!("{}://{rest}{path}", scheme.replace("ws", "http")),
            None => format!("http://{node}{path}"),
        };
        let (agent, answer_bytes) = (self.agent.clone(), self.answer_bytes);
        let token = format!("Bearer {}", token.unwrap_or_default());
        let call = move || {
            let mut answer = body.map_or_else(
                || agent.get(&url).header("authorization", &token).call(),
                |body| agent.post(&url).header("authorization", &token).send_json(body),
            )?;
            let (status, body) = (answer.status(), answer.body_mut().with_config().limit(answer_bytes));
            if !status.is_success() {
                bail!("{}", body.read_to_string()?);
            }
            Ok(body.read_json()?)
        };
        tokio::task::spawn_blocking(call).await?.with_context(|| node.to_owned())
    }
}
