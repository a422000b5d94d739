//! One namespace's place in a folder or a bucket.
//!
//! Each era has its own row of parts, `era-E/to-…`. An empty object `starts/era-E-from-N` says where that row begins,
//! so that the loss of its first parts shows. No object ever gets another meaning, so archivers need no lock.

use crate::{Error, Part, claims::Token, folder, part::Checked, s3};
use bytes::Bytes;
use futures::{TryStreamExt, stream::BoxStream};
use keelway_client::Tries;
use keelway_client::format::{Era, NsId, Seq};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, local::LocalFileSystem, path::Path};
use std::os::unix::fs::MetadataExt;
use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

const STARTS: &str = "starts";
const TOKENS: &str = "tokens";
/// A transfer gets the time that it would take at this rate, on top of the user's.
const SLOWEST_BYTES_PER_S: u64 = 256 << 10;

#[derive(Clone, Debug)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    place: Path,
    /// The same, unless it is in a bucket, and its device and inode once it is [pinned](Store::pinned).
    folder: Option<PathBuf>,
    pin: Option<(u64, u64)>,
    patience: Duration,
    network: NsId,
    pub(crate) ns: NsId,
}

/// Each era's first entry. From there on, its row takes the place of all earlier ones.
#[derive(Debug)]
pub(crate) struct Starts(BTreeMap<Era, Seq>);

impl Starts {
    pub fn of(&self, era: Era) -> Option<Seq> {
        self.0.get(&era).copied()
    }

    pub fn earliest(&self) -> Option<Seq> {
        self.0.values().copied().min()
    }

    pub fn latest_era(&self) -> Option<Era> {
        self.0.keys().next_back().copied()
    }

    /// The era whose row is to hold entry `seq`, and the last entry for which that is so.
    pub fn row_of(&self, seq: Seq) -> Option<(Era, Seq)> {
        let (era, _) = self.0.iter().rfind(|(_, first)| **first <= seq)?;
        let later = self.0.range(era..).skip(1).map(|(_, first)| first - 1);
        Some((*era, later.min().unwrap_or(Seq::MAX)))
    }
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
                (Arc::new(s3::connect(bucket, patience)?), prefix)
            }
            Some(_) => return Err(Error::Usage("an archive is a folder, or s3://BUCKET/PATH".into())),
        };
        let prefix = Path::parse(prefix).map_err(|why| Error::Usage(why.to_string()))?;
        let folder = scheme_of(url).is_none().then(|| std::path::Path::new(url).join(ns.to_string()));
        Ok(Self { objects, place: prefix.join(ns.to_string()), folder, pin: None, patience, network, ns })
    }

    /// As [`Store::open`], but makes the folders that are missing, for their owner alone. If the log `will_be_trimmed`
    /// behind the archive, it makes none where a volume may be missing.
    pub fn create(
        url: &str,
        network: NsId,
        ns: NsId,
        patience: Duration,
        will_be_trimmed: bool,
    ) -> Result<Self, Error> {
        if scheme_of(url).is_none() {
            let failed = |why| Error::Store(format!("cannot make a folder in {url}: {why}"));
            let place = std::path::absolute(url).map_err(failed)?;
            if will_be_trimmed && let Some(doubt) = folder::doubt_of_volume(&place).map_err(failed)? {
                return Err(Error::Store(format!(
                    "{doubt}: mount its volume, or if the archive belongs on this disk, begin it with one run that \
                     trims nothing (without --keep)"
                )));
            }
            folder::make(&place.join(ns.to_string())).map_err(failed)?;
        }
        Self::open(url, network, ns, patience)
    }

    /// A store whose requests fail once its folder is gone or is another one, as when a volume is unmounted. A put
    /// would otherwise make the folder anew.
    pub(crate) fn pinned(&self) -> Result<Self, Error> {
        Ok(Self { pin: self.inode()?, ..self.clone() })
    }

    /// Its absolute path, unless it is in a bucket. Links are not followed, since they may lie on the volume.
    pub(crate) fn folder(&self) -> Option<PathBuf> {
        std::path::absolute(self.folder.as_ref()?).ok()
    }

    fn inode(&self) -> Result<Option<(u64, u64)>, Error> {
        let Some(folder) = &self.folder else { return Ok(None) };
        let found = folder.metadata().map_err(|why| {
            Error::Store(format!("cannot reach {}: {why}: mount its volume again", folder.display()))
        })?;
        Ok(Some((found.dev(), found.ino())))
    }

    fn check_pin(&self) -> Result<(), Error> {
        if self.pin.is_some() && self.pin != self.inode()? {
            return Err(Error::Store("another folder has taken its place".into()));
        }
        Ok(())
    }

    /// The parts of `era` that reach entry `seq` or lie after it, in order. Two archivers' parts may overlap.
    pub(crate) async fn parts_from(&self, era: Era, seq: Seq) -> Result<Vec<Part>, Error> {
        let (row, offset) = (self.path(Part::row(era)), self.path(Part::prefix(era, seq)));
        self.names(|| self.objects.list_with_offset(Some(&row), &offset), |name| Part::named(era, name)).await
    }

    /// Returns once the store gives the part back.
    pub(crate) async fn put(&self, part: Part, file: Bytes) -> Result<(), Error> {
        self.put_object(self.path(part), file.clone()).await?;
        match self.get(part).await? {
            kept if kept == file => Ok(()),
            // Another archiver has cut the same entries, under another certificate.
            kept => self.check(part, kept).await.map(drop),
        }
    }

    pub(crate) async fn fetch(&self, part: Part) -> Result<Checked, Error> {
        self.check(part, self.get(part).await?).await
    }

    pub(crate) async fn starts(&self) -> Result<Starts, Error> {
        let parse = |name: &str| {
            let (era, first) = name.strip_prefix("era-")?.split_once("-from-")?;
            Some((era.parse().ok()?, first.parse().ok().filter(|first: &Seq| *first > 0)?))
        };
        let named = self.names(|| self.objects.list(Some(&self.path(STARTS))), parse).await?;
        // Of two archivers that began a row, the one that began lower counts.
        Ok(Starts(named.into_iter().rev().collect()))
    }

    pub(crate) async fn put_start(&self, era: Era, first: Seq) -> Result<(), Error> {
        self.put_object(self.path(format!("{STARTS}/{}-from-{first}", Part::row(era))), Bytes::new()).await
    }

    /// Archivers that begin together may each add one.
    pub(crate) async fn tokens(&self) -> Result<Vec<Token>, Error> {
        self.names(|| self.objects.list(Some(&self.path(TOKENS))), |name| hex::FromHex::from_hex(name).ok())
            .await
    }

    pub(crate) async fn put_token(&self, token: Token) -> Result<(), Error> {
        self.put_object(self.path(format!("{TOKENS}/{}", hex::encode(token))), Bytes::new()).await
    }

    async fn put_object(&self, path: Path, bytes: Bytes) -> Result<(), Error> {
        let put = || self.within(bytes.len() as u64, self.objects.put(&path, bytes.clone().into()));
        self.repeat(put).await.map(drop)
    }

    async fn check(&self, part: Part, file: Bytes) -> Result<Checked, Error> {
        let (network, ns) = (self.network, self.ns);
        tokio::task::spawn_blocking(move || part.check(network, ns, &file))
            .await
            .expect("a check does not panic")
    }

    async fn get(&self, part: Part) -> Result<Bytes, Error> {
        self.repeat(|| self.get_once(part)).await
    }

    async fn get_once(&self, part: Part) -> Result<Bytes, Error> {
        let path = self.path(part);
        let get = async {
            match self.objects.get(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(Some),
            }
        };
        let found =
            self.within(0, get).await?.ok_or(Error::Missing { first: part.first, last: part.last })?;
        self.within(found.meta.size, found.bytes()).await
    }

    /// Those that parse, in order.
    async fn names<T: Ord>(
        &self,
        list: impl Fn() -> BoxStream<'static, object_store::Result<ObjectMeta>>,
        parse: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<T>, Error> {
        let list_once = || async {
            let (mut listed, mut names) = (list(), Vec::new());
            while let Some(object) = self.within(0, listed.try_next()).await? {
                names.extend(object.location.filename().and_then(&parse));
            }
            names.sort_unstable();
            Ok(names)
        };
        self.repeat(list_once).await
    }

    /// Asks a bucket that is down again, under a new signature, for as long as `patience`.
    async fn repeat<T, F: Future<Output = Result<T, Error>>>(&self, ask: impl Fn() -> F) -> Result<T, Error> {
        let mut tries = Tries::new(false, self.patience);
        loop {
            let answer = ask().await;
            let is_down = self.folder.is_none() && matches!(answer, Err(Error::Store(_)));
            let Some(pause) = tries.next_pause(Duration::ZERO).filter(|_| is_down) else { return answer };
            tokio::time::sleep(pause).await;
        }
    }

    /// The last try of a request may begin when `patience` ends, and gets as long again.
    async fn within<T>(
        &self,
        bytes: u64,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T, Error> {
        let limit =
            self.patience.saturating_mul(2).saturating_add(Duration::from_secs(bytes / SLOWEST_BYTES_PER_S));
        let late =
            |_| Error::Store(format!("a request took over {limit:?}: on a slow link, raise the time-out"));
        self.check_pin()?;
        let answer = tokio::time::timeout(limit, request).await;
        self.check_pin()?;
        Ok(answer.map_err(late)??)
    }

    fn path(&self, name: impl ToString) -> Path {
        name.to_string().split('/').fold(self.place.clone(), Path::join)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_row_takes_over_from_its_start_even_if_that_is_lower() {
        let starts = Starts([(0, 5), (1, 30), (3, 20)].into());
        let rows = [4, 5, 19, 20, 30].map(|seq| starts.row_of(seq));
        assert_eq!(rows, [None, Some((0, 19)), Some((0, 19)), Some((3, Seq::MAX)), Some((3, Seq::MAX))]);
    }
}
