//! Reaching a bucket, and telling its refusals from its outages.

use crate::Error;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::{BackoffConfig, ClientConfigKey, RetryConfig};
use std::time::Duration;

/// Each is one whole source of credentials. With none, the library would ask the cloud's metadata address.
const SOURCES: [&[Key]; 5] = [
    &[Key::AccessKeyId, Key::SecretAccessKey],
    &[Key::WebIdentityTokenFile, Key::RoleArn],
    &[Key::ContainerCredentialsRelativeUri],
    &[Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
    &[Key::MetadataEndpoint],
];

/// The library repeats a request under its first signature and credentials, both of which grow old.
const LONGEST_REPEATS: Duration = Duration::from_secs(10);

/// A request that fails is repeated for up to `patience`, if that is short. The caller makes a new one after that, and
/// limits how long one may take.
pub(crate) fn connect(bucket: &str, patience: Duration) -> Result<AmazonS3, Error> {
    let patience = patience.min(LONGEST_REPEATS);
    let builder = AmazonS3Builder::from_env();
    check_credentials(&builder)?;
    check_endpoint(&builder)?;
    let max_backoff = (patience / 2).max(2 * BackoffConfig::default().init_backoff);
    let backoff = BackoffConfig { max_backoff, ..BackoffConfig::default() };
    builder
        .with_bucket_name(bucket)
        .with_retry(RetryConfig { backoff, max_retries: usize::MAX, retry_timeout: patience })
        .with_config(Key::Client(ClientConfigKey::Timeout), "1day")
        .build()
        .map_err(|why| Error::Usage(format!("the AWS_ variables are wrong: {why}")))
}

fn check_credentials(builder: &AmazonS3Builder) -> Result<(), Error> {
    let is_set = |key: &Key| builder.get_config_value(key).is_some_and(|value| !value.is_empty());
    let is_unsigned = builder.get_config_value(&Key::SkipSignature).is_some_and(|value| value == "true");
    if is_unsigned || SOURCES.iter().any(|source| source.iter().all(is_set)) {
        return Ok(());
    }
    let name = |key: &Key| format!("AWS_{}", key.as_ref().trim_start_matches("aws_").to_ascii_uppercase());
    let half = SOURCES
        .iter()
        .find_map(|keys| keys.iter().find(|key| is_set(key)).zip(keys.iter().find(|key| !is_set(key))));
    Err(Error::Usage(match half {
        Some((set, unset)) => {
            format!("S3 needs credentials: {} is set, but {} is not", name(set), name(unset))
        }
        None => {
            "S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_METADATA_ENDPOINT \
                 for the machine's role"
                .into()
        }
    }))
}

/// The library would say only "builder error".
fn check_endpoint(builder: &AmazonS3Builder) -> Result<(), Error> {
    let value = |key| builder.get_config_value(&key).map(|value| value.to_ascii_lowercase());
    let allows_http = value(Key::Client(ClientConfigKey::AllowHttp))
        .is_some_and(|value| ["true", "1", "on", "yes", "y"].contains(&&*value));
    match value(Key::S3Endpoint).or(value(Key::Endpoint)) {
        Some(url) if url.starts_with("http://") && !allows_http => Err(Error::Usage(
            "the store's endpoint has no TLS: use https://, or set AWS_ALLOW_HTTP=true".into(),
        )),
        Some(url) if !url.starts_with("http://") && !url.starts_with("https://") => {
            Err(Error::Usage("the store's endpoint is no URL: begin AWS_ENDPOINT with https://".into()))
        }
        _ => Ok(()),
    }
}

/// The library's text leaves out why a connection failed.
fn with_root_cause(error: &object_store::Error) -> String {
    let causes = std::iter::successors(Some::<&dyn std::error::Error>(error), |cause| cause.source());
    let (said, root) = (error.to_string(), causes.last().map(ToString::to_string).unwrap_or_default());
    if said.contains(&root) { said } else { format!("{root}. In full: {said}") }
}

/// The library shows a store's answer only as text.
impl From<object_store::Error> for Error {
    fn from(error: object_store::Error) -> Self {
        let said = with_root_cause(&error);
        let code = said.split_once("<Code>").and_then(|(_, rest)| rest.split_once('<')).map(|(code, _)| code);
        let status =
            said.split_once("status code: ").and_then(|(_, rest)| rest.get(..3)?.parse::<u16>().ok());
        let cure = match (code, status) {
            (Some("RequestTimeout"), _) | (_, Some(408 | 409 | 429)) => return Self::Store(said),
            (Some("ExpiredToken" | "TokenRefreshRequired"), _) => "the credentials have expired: renew them",
            (Some("NoSuchBucket"), _) => "there is no such bucket: create it, or check its name",
            (Some("InvalidObjectState"), _) => "a part is in cold storage: restore it",
            (Some("RequestTimeTooSkewed"), _) => "this machine's clock is wrong: set it",
            (_, Some(401 | 403)) => "check the credentials, and that they may list, get and put there",
            (_, Some(300..500)) => "check the bucket, AWS_REGION and AWS_ENDPOINT",
            _ if said.contains("redirect without LOCATION") => "check AWS_REGION",
            _ => return Self::Store(said),
        };
        Self::Refused { cure, said }
    }
}
