//! Posts each batch to a URL, until it answers with 2xx.

use super::blame::{Doubt, Rejection};
use crate::exit::Exit;
use crate::outage::{Outage, Patience};
use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use reqwest::{StatusCode, Url, header, redirect};
use std::time::{Duration, SystemTime};

/// Only a single line or atomic batch makes a longer body. It is within the usual servers' limit.
const BODY_BYTES: usize = 1_000_000;

/// The answers that blame what was sent, and not the address or the right to use it.
const USUAL_REJECTIONS: [u16; 5] = [400, 409, 413, 422, 500];
const USER_AGENT: &str = concat!("keelway/", env!("CARGO_PKG_VERSION"));

pub struct Webhook {
    http: reqwest::Client,
    url: Url,
    /// Whether the worker looks for the entry that is to blame.
    sieves: bool,
    /// Most servers answer so when an entry makes their handler fail.
    rejects_with_500: bool,
    /// It halves whenever the webhook finds a body too large.
    body_bytes: usize,
}

impl Webhook {
    pub fn new(url: &str, timeout: Duration, sieves: bool, rejects_with_500: bool) -> Result<Self> {
        let url = (Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"))).ok_or_else(
            || Exit::Usage.because("--to takes a number, or an http://, https:// or postgres:// URL"),
        )?;
        // After a redirect the request would be a GET, whose success says nothing of the batch.
        let http = reqwest::Client::builder()
            .user_agent(USER_AGENT)
            .timeout(timeout)
            .redirect(redirect::Policy::none())
            .build()?;
        Ok(Self { http, url, sieves, rejects_with_500, body_bytes: BODY_BYTES })
    }

    /// Posts all the lines in order, or as many as it gets through while the batch `is_owed`.
    pub async fn post(
        &mut self,
        fence: Option<u64>,
        (lines, cuts): (Vec<u8>, Vec<usize>),
        patience: &Patience,
        is_owed: impl Fn() -> bool,
    ) -> Result<()> {
        let (lines, mut sent) = (Bytes::from(lines), 0);
        let end = |sent, most_bytes| end_of_body(&cuts, sent, most_bytes).unwrap_or(lines.len());
        let step = async || {
            while sent < lines.len() && is_owed() {
                let body = lines.slice(sent..end(sent, self.body_bytes));
                let status = self.send(fence, body.clone()).await?;
                if status.is_success() {
                    sent += body.len();
                    patience.renew();
                } else if status == StatusCode::PAYLOAD_TOO_LARGE && end(sent, 0) < sent + body.len() {
                    self.body_bytes = body.len() / 2;
                } else {
                    bail!(self.rejection(fence, status).await?);
                }
            }
            Ok(())
        };
        patience.outlast(step).await
    }

    /// An unusual answer can be an entry's fault, as when a firewall dislikes a payload, or that of one server among
    /// several. It fails if the webhook gives the same one to an empty body.
    async fn rejection(&self, fence: Option<u64>, status: StatusCode) -> Result<Rejection> {
        if USUAL_REJECTIONS.contains(&status.as_u16()) {
            return Ok(Rejection::sure(answered(status)));
        }
        ensure!(self.sieves && self.send(fence, Bytes::new()).await.ok() != Some(status), answered(status));
        Ok(Rejection { said: answered(status), doubt: Doubt::Lasting })
    }

    /// The answer to one body, unless that is an outage.
    async fn send(&self, fence: Option<u64>, body: Bytes) -> Result<StatusCode> {
        let mut request =
            self.http.post(self.url.clone()).header(header::CONTENT_TYPE, "application/x-ndjson");
        if let Some(fence) = fence {
            request = request.header("keelway-fence", fence);
        }
        let answer = request.body(body).send().await.map_err(|error| {
            // A URL may hold a secret.
            Outage::error(format_args!("the webhook did not answer: {:#}", anyhow!(error.without_url())))
        })?;
        let status = answer.status();
        let asked = answer.headers().get(header::RETRY_AFTER).and_then(|value| wait_in(value.to_str().ok()?));
        let is_outage = match status {
            StatusCode::INTERNAL_SERVER_ERROR => asked.is_some() || !self.rejects_with_500,
            StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS => true,
            _ => status.is_server_error(),
        };
        ensure!(!is_outage, Outage { what: answered(status), asked: asked.unwrap_or_default() });
        Ok(status)
    }
}

fn answered(status: StatusCode) -> String {
    format!("the webhook answered {status}")
}

/// A `Retry-After` is a number of seconds, or a date.
fn wait_in(text: &str) -> Option<Duration> {
    let until = |date: SystemTime| date.duration_since(SystemTime::now()).unwrap_or_default();
    text.parse().map(Duration::from_secs).ok().or_else(|| httpdate::parse_http_date(text).ok().map(until))
}

/// The last cut that fits a body which begins at `start`, or else the first after that.
fn end_of_body(cuts: &[usize], start: usize, most_bytes: usize) -> Option<usize> {
    let later = &cuts[cuts.partition_point(|cut| *cut <= start)..];
    later.get(later.partition_point(|cut| cut - start <= most_bytes).saturating_sub(1)).copied()
}
