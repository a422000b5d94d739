//! One namespace's place in a folder or a bucket.

use crate::{Error, Part};
use bytes::Bytes;
use futures::TryStreamExt;
use keelway_client::format::{NsId, Page, Seq};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{ObjectStore, ObjectStoreExt, RetryConfig, local::LocalFileSystem, path::Path};
use std::os::unix::fs::DirBuilderExt;
use std::{sync::Arc, time::Duration};

/// Holds the number of the archive's first entry, so that the loss of its first parts shows.
const FIRST: &str = "first";

/// Each names a source of credentials. Without any, the library would wait for a metadata service that most
/// machines lack.
const CREDENTIALS: [AmazonS3ConfigKey; 6] = [
    AmazonS3ConfigKey::AccessKeyId,
    AmazonS3ConfigKey::WebIdentityTokenFile,
    AmazonS3ConfigKey::ContainerCredentialsRelativeUri,
    AmazonS3ConfigKey::ContainerCredentialsFullUri,
    AmazonS3ConfigKey::MetadataEndpoint,
    AmazonS3ConfigKey::SkipSignature,
];

#[derive(Clone, Debug)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    place: Path,
    network: NsId,
    pub(crate) ns: NsId,
}

/// A slash too few must not turn a bucket into a folder.
fn scheme_of(url: &str) -> Option<(&str, &str)> {
    url.split_once("://").or(url.starts_with("s3:").then_some(("s3", "")))
}

impl Store {
    /// `url` is a folder, or `s3://BUCKET/PATH` with the usual `AWS_` variables. A request that fails is repeated
    /// for as long as `patience`.
    pub fn open(url: &str, network: NsId, ns: NsId, patience: Duration) -> Result<Self, Error> {
        let (objects, prefix): (Arc<dyn ObjectStore>, _) = match scheme_of(url) {
            None if !std::path::Path::new(url).is_dir() => return Err(Error::NoArchive),
            None => (Arc::new(LocalFileSystem::new_with_prefix(url)?.with_fsync(true)), ""),
            Some(("s3", rest)) if !rest.is_empty() && !rest.starts_with('/') => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                let retry = RetryConfig { retry_timeout: patience, ..RetryConfig::default() };
                let s3 = AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry);
                let is_set = |key| s3.get_config_value(key).is_some_and(|value| value != "false");
                if !CREDENTIALS.iter().any(is_set) {
                    return Err(Error::Usage(
                        "S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or \
                         AWS_METADATA_ENDPOINT for the machine's role"
                            .into(),
                    ));
                }
                (Arc::new(s3.build()?), prefix)
            }
            Some(_) => return Err(Error::Usage("an archive is a folder, or s3://BUCKET/PATH".into())),
        };
        let prefix = Path::parse(prefix).map_err(|why| Error::Usage(why.to_string()))?;
        Ok(Self { objects, place: prefix.join(ns.to_string()), network, ns })
    }

    /// As [`Store::open`], but makes the folders that are missing, for their owner alone.
    pub fn create(url: &str, network: NsId, ns: NsId, patience: Duration) -> Result<Self, Error> {
        if scheme_of(url).is_none() {
            let make = || {
                let folder = std::path::absolute(url)?.join(ns.to_string());
                let missing = folder.ancestors().take_while(|folder| !folder.exists()).count();
                std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
                let mut parents = folder.ancestors().skip(1).take(missing);
                parents.try_for_each(|parent| std::fs::File::open(parent)?.sync_all())
            };
            make().map_err(|why| Error::Store(format!("cannot make a folder in {url}: {why}")))?;
        }
        Self::open(url, network, ns, patience)
    }

    /// The parts that reach entry `seq` or lie after it, in order. Two archivers' parts may overlap.
    pub(crate) async fn parts_from(&self, seq: Seq) -> Result<Vec<Part>, Error> {
        let listed = self.objects.list_with_offset(Some(&self.place), &self.path(Part::prefix(seq)));
        let named =
            listed.try_filter_map(async |object| Ok(object.location.filename().and_then(Part::named)));
        let mut parts: Vec<Part> = named.try_collect().await?;
        parts.sort_unstable();
        Ok(parts)
    }

    /// Returns once the store gives the same bytes back.
    pub(crate) async fn put(&self, part: Part, file: Bytes) -> Result<(), Error> {
        self.objects.put(&self.path(part), file.clone().into()).await?;
        let is_kept = self.get(part).await? == Some(file);
        if is_kept { Ok(()) } else { Err(Error::damaged(part, "the store did not keep what it was given")) }
    }

    /// The part's pages, all checked.
    pub(crate) async fn pages(&self, part: Part) -> Result<Vec<Arc<Page>>, Error> {
        let file = self.get(part).await?.ok_or(Error::Missing { first: part.first, last: part.last })?;
        let (network, ns) = (self.network, self.ns);
        tokio::task::spawn_blocking(move || part.check(network, ns, &file))
            .await
            .expect("a check does not panic")
    }

    pub(crate) async fn first(&self) -> Result<Option<Seq>, Error> {
        let parse = |text: Bytes| {
            let seq =
                str::from_utf8(&text).ok().and_then(|text| text.trim().parse().ok()).filter(|seq| *seq > 0);
            seq.ok_or(Error::Damaged {
                name: format!("`{FIRST}`"),
                why: "it is not an entry's number".into(),
            })
        };
        self.get(FIRST).await?.map(parse).transpose()
    }

    pub(crate) async fn put_first(&self, seq: Seq) -> Result<(), Error> {
        self.objects.put(&self.path(FIRST), format!("{seq}\n").into()).await?;
        Ok(())
    }

    async fn get(&self, name: impl ToString) -> Result<Option<Bytes>, Error> {
        match self.objects.get(&self.path(name)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            found => Ok(Some(found?.bytes().await?)),
        }
    }

    fn path(&self, name: impl ToString) -> Path {
        self.place.clone().join(name.to_string())
    }
}
