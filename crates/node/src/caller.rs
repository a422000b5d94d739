//! JSON calls to nodes' client and admin ports.

use crate::Config;
use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Method, Request, body::Incoming, header};
use hyper_util::rt::TokioIo;
use keelway_client::Trust;
use keelway_client::dial::{Dialler, NodeUrl};
use keelway_format::wire;
use serde::de::DeserializeOwned;
use serde_json::Value;
use std::path::PathBuf;
use std::time::Duration;
use tokio_util::task::AbortOnDropHandle;

/// An admin port's status lists every replica.
const ANSWER_BYTES: usize = 256 << 20;

/// Makes a connection for each call, and checks a node's key as a client does.
#[derive(Clone)]
pub struct Http {
    dialler: Dialler,
    timeout: Duration,
    answer_bytes: usize,
}

/// A running node's admin port, with the right to command it.
pub struct AdminPort {
    http: Http,
    url: String,
    token_file: PathBuf,
}

impl AdminPort {
    /// Reads the token of the node with these settings, which only that node's user can.
    pub fn of(config: &Config, http: Http) -> Result<Self> {
        let url = format!("http://{}", config.admin.listen);
        let port = Self { http, url, token_file: config.admin_token_file() };
        port.token().map(|_| port)
    }

    /// Each start of the node makes a new one.
    fn token(&self) -> Result<String> {
        let file = self.token_file.display();
        std::fs::read_to_string(&self.token_file).with_context(|| {
            format!("cannot read {file}: run this as the node's user, with --config, while it runs")
        })
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.http.call(&self.url, path, Some(&self.token()?), None).await
    }

    /// Writes an answer of any length to `out`. The time-out is for each part of it.
    pub async fn download(&self, path: &str, out: &mut impl std::io::Write) -> Result<()> {
        let (http, token) = (&self.http, self.token()?);
        let (mut answer, _connection) = http.in_time(http.send(&self.url, path, Some(&token), None)).await?;
        while let Some(frame) = http.in_time(async { Ok(answer.frame().await.transpose()?) }).await? {
            out.write_all(&frame.into_data().unwrap_or_default()).context("cannot write it")?;
        }
        Ok(())
    }

    pub async fn post(&self, path: &str, body: Value) -> Result<()> {
        self.http.call::<Value>(&self.url, path, Some(&self.token()?), Some(body)).await.map(drop)
    }
}

impl Http {
    pub fn new(timeout: Duration) -> Self {
        Self { dialler: Dialler::default(), timeout, answer_bytes: ANSWER_BYTES }
    }

    /// Lets this network's roster vouch for a node whose URL names no key.
    #[must_use]
    pub fn trusting(self, trust: Trust) -> Self {
        Self { dialler: Dialler::new(trust, None), ..self }
    }

    #[must_use]
    pub fn reading_at_most(self, answer_bytes: usize) -> Self {
        Self { answer_bytes, ..self }
    }

    pub async fn get<T: DeserializeOwned>(&self, node: &str, path: &str) -> Result<T> {
        self.call(node, path, None, None).await
    }

    pub async fn post(&self, node: &str, path: &str, token: &str) -> Result<()> {
        self.call::<Value>(node, path, Some(token), Some(Value::Null)).await.map(drop)
    }

    async fn call<T: DeserializeOwned>(
        &self,
        node: &str,
        path: &str,
        token: Option<&str>,
        body: Option<Value>,
    ) -> Result<T> {
        let call = async {
            let (answer, _connection) = self.send(node, path, token, body).await?;
            Ok(serde_json::from_slice(&self.read_all(answer).await?)?)
        };
        self.in_time(call).await.with_context(|| node.to_owned())
    }

    async fn in_time<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::time::timeout(self.timeout, work).await.context("it does not answer")?
    }

    async fn read_all(&self, answer: Incoming) -> Result<Bytes> {
        Ok(Limited::new(answer, self.answer_bytes)
            .collect()
            .await
            .map_err(|error| anyhow!(error))?
            .to_bytes())
    }

    /// The body of a successful answer, which comes for as long as the connection is kept.
    async fn send(
        &self,
        node: &str,
        path: &str,
        token: Option<&str>,
        body: Option<Value>,
    ) -> Result<(Incoming, AbortOnDropHandle<hyper::Result<()>>)> {
        let url = NodeUrl::parse(node)?;
        let mut request = Request::builder()
            .method(if body.is_some() { Method::POST } else { Method::GET })
            .uri(url.socket.path().trim_end_matches(wire::PATH).to_owned() + path)
            .header(header::HOST, url.socket.authority().map_or("", |authority| authority.as_str()))
            .header(header::CONTENT_TYPE, "application/json");
        if let Some(token) = token {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let request =
            request.body(Full::<Bytes>::from(body.map(|body| body.to_string()).unwrap_or_default()))?;
        let stream = TokioIo::new(self.dialler.open(&url).await.map_err(|error| anyhow!(error))?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
        let connection = AbortOnDropHandle::new(tokio::spawn(connection));
        let answer = sender.send_request(request).await?;
        if !answer.status().is_success() {
            bail!("{}", String::from_utf8_lossy(&self.read_all(answer.into_body()).await?));
        }
        Ok((answer.into_body(), connection))
    }
}
