//! Posts each batch to a URL, until it answers with 2xx.

use crate::{exit::Exit, print};
use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use reqwest::{StatusCode, Url, header, redirect};
use std::time::{Duration, Instant};
use tokio_util::sync::CancellationToken;

/// The wait before another try doubles from the first of these up to the second.
const RETRY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(10));

pub struct Webhook {
    http: reqwest::Client,
    url: Url,
    /// For how long a batch is tried again. A follow has no limit.
    patience: Option<Duration>,
}

impl Webhook {
    pub fn new(url: &str, timeout: Duration, follow: bool) -> Result<Self> {
        let url = (Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"))).ok_or_else(
            || Exit::Usage.because("--to takes a number, or an http://, https:// or postgres:// URL"),
        )?;
        // After a redirect the request would be a GET, whose success says nothing of the batch.
        let http = reqwest::Client::builder().timeout(timeout).redirect(redirect::Policy::none()).build()?;
        Ok(Self { http, url, patience: (!follow).then_some(timeout) })
    }

    pub async fn post(&self, fence: Option<u64>, lines: Bytes, stop: &CancellationToken) -> Result<()> {
        let (began, mut wait) = (Instant::now(), RETRY.0);
        loop {
            let mut request =
                self.http.post(self.url.clone()).header(header::CONTENT_TYPE, "application/x-ndjson");
            if let Some(fence) = fence {
                request = request.header("keelway-fence", fence);
            }
            let trouble = match request.body(lines.clone()).send().await.map(|answer| answer.status()) {
                Ok(status) if status.is_success() => return Ok(()),
                Ok(status) => {
                    let is_busy =
                        matches!(status, StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_MANY_REQUESTS);
                    let trouble = anyhow!("the webhook answered {status}");
                    ensure!(status.is_server_error() || is_busy, trouble);
                    trouble
                }
                // A URL may hold a secret.
                Err(error) => anyhow!("the webhook did not answer: {:#}", anyhow!(error.without_url())),
            };
            ensure!(self.patience.is_none_or(|patience| began.elapsed() + wait < patience), trouble);
            print::note(format_args!("{trouble}. Trying again in {}.", humantime::format_duration(wait)));
            stop.run_until_cancelled(tokio::time::sleep(wait)).await.ok_or(trouble)?;
            wait = (2 * wait).min(RETRY.1);
        }
    }
}
