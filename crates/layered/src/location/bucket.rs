//! A store at a server that speaks S3's protocol.
//!
//! The server's address, the region and the credentials are those of the usual `AWS_` environment variables of this process.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{Arc, LazyLock, Mutex, OnceLock, mpsc},
    time::Duration,
};

use bytes::Bytes;
use freewheel_model::Result;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{
    BackoffConfig, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, RetryConfig, UpdateVersion,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    path::Path,
};
use tokio::runtime::{Builder, Handle};

use super::{
    DRAFT, Files, Holds, Listing, MOST_TRIES,
    answers::{Vetting, code_in, takes_no_conditions},
    contended, if_present, random,
};
use crate::{Occupation, Pulse, invalid};

/// How long a request is repeated while the server fails or cannot be reached. That outlasts a restart, and a try
/// that hangs until it is given up after 30 seconds.
const PATIENCE: Duration = Duration::from_secs(60);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

static ENDPOINT: OnceLock<String> = OnceLock::new();

/// Names this process's server, in place of `AWS_ENDPOINT_URL`. To be called once, before any store is opened.
pub fn use_s3_endpoint(url: String) {
    ENDPOINT.get_or_init(|| url);
}

/// Whether a server obeys the conditions of a write, once that has been tried.
type Obeys = Arc<OnceLock<bool>>;

pub(super) struct Bucket {
    client: Arc<AmazonS3>,
    obeys: Obeys,
    prefix: Path,
}

impl Bucket {
    /// `place` is `BUCKET/PREFIX`.
    pub fn parse(place: &str) -> Result<(&str, Path)> {
        let (bucket, prefix) = place.split_once('/').unwrap_or((place, ""));
        // The name goes into a URL as it is, where it could name another host, to which the credentials would be sent.
        let is_a_name = bucket.contains(char::is_alphanumeric)
            && bucket.chars().all(|it| it.is_ascii_alphanumeric() || ".-_:".contains(it));
        // A prefix may have an `@`. But in `KEY:SECRET@BUCKET` the secret may have a `/`.
        if !is_a_name || prefix.contains('?') || bucket.contains(':') && prefix.contains('@') {
            return Err(invalid!("write a store as s3://BUCKET/PREFIX; credentials go in each worker's environment"));
        }
        Ok((bucket, Path::parse(prefix).map_err(|why| invalid!("{why}"))?))
    }

    pub fn new((bucket, prefix): (&str, Path)) -> Result<Self> {
        // A store is opened for each batch of blocks, so the connections and any temporary credentials outlive it.
        static CLIENTS: Mutex<BTreeMap<String, (Arc<AmazonS3>, Obeys)>> = Mutex::new(BTreeMap::new());
        let mut clients = CLIENTS.lock().expect("no holder panics");
        let connected = || connect(bucket).map(|client| (client.into(), Obeys::default()));
        let (client, obeys) = clients.get(bucket).cloned().map_or_else(connected, Ok)?;
        clients.insert(bucket.into(), (client.clone(), obeys.clone()));
        Ok(Self { client, obeys, prefix })
    }

    /// Waits for a request about one path. It runs on a thread of its own, so that any other may wait.
    fn ask<T: Send + 'static, F>(&self, file: &str, request: impl FnOnce(Arc<AmazonS3>, Path) -> F) -> io::Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        static RUNTIME: LazyLock<Handle> = LazyLock::new(|| {
            let runtime = Builder::new_current_thread().enable_all().build().expect("a runtime can be made");
            let (handle, thread) = (runtime.handle().clone(), std::thread::Builder::new().name("s3".into()));
            thread.spawn(move || runtime.block_on(std::future::pending::<()>())).expect("a thread can be made");
            handle
        });
        let path = Path::parse(format!("{}/{file}", self.prefix)).map_err(io::Error::other)?;
        let (request, (sender, answer)) = (request(self.client.clone(), path), mpsc::channel());
        // A request is limited in its silences.
        let _awaiting = Pulse::occupy(Occupation::Awaiting);
        RUNTIME.spawn(async move { sender.send(request.await).ok() });
        answer.recv().map_err(io::Error::other)?.map_err(plainly)
    }

    /// Returns false if the object is not as `mode` expects it.
    fn put(&self, file: &str, bytes: Bytes, mode: PutMode) -> io::Result<bool> {
        use object_store::Error::{AlreadyExists, NotImplemented, Precondition};
        self.ask(file, async |client, path| match client.put_opts(&path, bytes.clone().into(), mode.into()).await {
            Err(AlreadyExists { .. } | Precondition { .. }) => Ok(false),
            // The operator has said, with `AWS_CONDITIONAL_PUT=disabled`, that the server takes no conditions.
            // That gains exports to such a server, so set it only there. It is not set by default, because conditions
            // are what keeps a paused writer from spoiling a later store (journal/bugs/G8-export-held-other-heads.md).
            // No gain in time was measured.
            Err(NotImplemented { .. }) => client.put(&path, bytes.into()).await.map(|_| true),
            put => put.map(|_| true),
        })
    }

    /// Some servers ignore one condition or both. There a late blank would take the place of a good chunk.
    fn obeys_conditions(&self) -> io::Result<bool> {
        static TRIAL: Mutex<()> = Mutex::new(());
        // Others wait for the first trial. If that fails, they do not each wait for a dead server in turn.
        let turn = TRIAL.try_lock();
        if turn.is_err() && self.obeys.get().is_none() {
            let _awaiting = Pulse::occupy(Occupation::Awaiting);
            drop(TRIAL.lock());
        }
        if let Some(&obeys) = self.obeys.get() {
            return Ok(obeys);
        }
        let file = format!("{DRAFT}{:016x}", random());
        let put = |mode| self.put(&file, "trial".into(), mode);
        let [_, creates_twice] = [put(PutMode::Create)?, put(PutMode::Create)?];
        let unchanged = self.version(&file)?.map_or(PutMode::Overwrite, |(_, mode)| mode);
        let replaces = put(unchanged.clone())?;
        self.remove(&file)?;
        let replaces_nothing = put(unchanged).unwrap_or(true);
        self.remove(&file)?;
        Ok(*self.obeys.get_or_init(|| replaces && !creates_twice && !replaces_nothing))
    }

    /// What an object holds, and the condition that it still does.
    fn version(&self, file: &str) -> io::Result<Option<(Bytes, PutMode)>> {
        if_present(self.ask(file, async |client, path| {
            let found = client.get(&path).await?;
            let unchanged = |tag| PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None });
            let mode = found.meta.e_tag.clone().map_or(PutMode::Overwrite, unchanged);
            Ok((found.bytes().await?, mode))
        }))
    }
}

fn connect(bucket: &str) -> Result<AmazonS3> {
    // It fails only if there is a provider already. The cluster's own connections name theirs, and do not use this.
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let backoff = BackoffConfig { max_backoff: LONGEST_PAUSE, ..BackoffConfig::default() };
    let retry = RetryConfig { backoff, max_retries: usize::MAX, retry_timeout: PATIENCE };
    // Not every server can delete in bulk, and only a few files are ever deleted.
    // What deleting in bulk would gain was not measured, and no page of the journal covers it. Nothing turns it on.
    let mut builder =
        AmazonS3Builder::from_env().with_bucket_name(bucket).with_retry(retry).with_disable_bulk_delete(true);
    builder = builder.with_http_connector(Vetting);
    let of_environment = || builder.get_config_value(&AmazonS3ConfigKey::Endpoint);
    if let Some(url) =
        ENDPOINT.get().cloned().or_else(|| std::env::var("AWS_ENDPOINT_URL_S3").ok()).or_else(of_environment)
    {
        if url.contains('@') || !["http://", "https://"].iter().any(|scheme| url.starts_with(scheme)) {
            return Err(invalid!("the object store's endpoint must be like https://HOST:PORT, with no credentials"));
        }
        builder = builder.with_allow_http(url.starts_with("http://")).with_config(AmazonS3ConfigKey::S3Endpoint, url);
    }
    builder.build().map_err(|why| invalid!("cannot use the bucket {bucket}: {}", plainly(why)))
}

/// Only the store's own word shows that an object is absent. A gateway answers 404 when it has lost its way to the store.
fn plainly(error: object_store::Error) -> io::Error {
    let text = error.to_string();
    let kind = if code_in(&text) == Some("NoSuchKey") { io::ErrorKind::NotFound } else { io::ErrorKind::Other };
    io::Error::new(kind, text.replace("<Code>", "").replace("</Code>", ""))
}

impl Files for Bucket {
    fn read(&self, file: &str, part: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        let options = GetOptions { range: part.map(Into::into), ..GetOptions::default() };
        let read = self.ask(file, async |client, path| {
            let answer = client.get_opts(&path, options).await?;
            match crate::memory::check_one("it", answer.range.end - answer.range.start) {
                Ok(()) => answer.bytes().await.map(Ok),
                Err(refusal) => Ok(Err(io::Error::other(refusal))),
            }
        });
        if_present(read)?.transpose()
    }

    fn size(&self, file: &str) -> io::Result<Option<u64>> {
        if_present(self.ask(file, async |client, path| match client.head(&path).await {
            // The answer to HEAD has no body, and so does not say who has not found what.
            Err(object_store::Error::NotFound { .. }) => Ok(client.get(&path).await?.meta.size),
            found => Ok(found?.size),
        }))
    }

    fn create(&self, file: &str, bytes: Bytes) -> io::Result<()> {
        self.put(file, bytes, PutMode::Create).map(drop)
    }

    /// It replaces only the very version that was there before `holds` was asked.
    fn write_while(&self, file: &str, bytes: Bytes, holds: Holds) -> io::Result<bool> {
        let (mut mode, mut has_changed) = (PutMode::Create, false);
        for _ in 0..MOST_TRIES {
            if !holds()? {
                return Ok(false);
            } else if self.put(file, bytes.clone(), mode.clone())? {
                return holds();
            }
            let next = match self.version(file)? {
                Some((found, _)) if found == bytes => return holds(),
                Some((_, unchanged)) => unchanged,
                None => PutMode::Create,
            };
            (has_changed, mode) = (next != mode, next);
        }
        // Some servers and gateways never find an object unchanged.
        Err(if has_changed { contended() } else { takes_no_conditions() })
    }

    /// A request to create may arrive at any later time, so only the blank is sent so.
    fn write_over_blank(&self, file: &str, [blank, bytes]: [Bytes; 2], holds: Holds) -> io::Result<bool> {
        if !self.obeys_conditions()? {
            return self.write_while(file, bytes, holds);
        }
        let mut found: Option<(Bytes, PutMode)> = None;
        for _ in 0..MOST_TRIES {
            match found {
                _ if !holds()? => return Ok(false),
                None => _ = self.put(file, blank.clone(), PutMode::Create)?,
                Some((there, _)) if there == bytes => return Ok(true),
                Some((_, unchanged)) => {
                    if self.put(file, bytes.clone(), unchanged)? {
                        return holds();
                    }
                }
            }
            found = self.version(file)?;
        }
        Err(contended())
    }

    fn void_drafts(&self) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, file: &str) -> io::Result<()> {
        if_present(self.ask(file, async |client, path| client.delete(&path).await)).map(drop)
    }

    fn top(&self) -> io::Result<Listing> {
        let found = self.ask("", async |client, path| client.list_with_delimiter(Some(&path)).await)?;
        let name = |path: &Path| path.filename().map(str::to_owned);
        let folders = found.common_prefixes.iter().filter_map(name).collect();
        let files = found.objects.iter().filter(|it| it.location != self.prefix).filter_map(|it| name(&it.location));
        Ok(Listing { folders, files: files.collect() })
    }

    fn files_under(&self, folder: &str) -> io::Result<BTreeSet<String>> {
        self.ask(folder, async |client, folder| {
            let within = |path: Path| Some(path.as_ref().strip_prefix(folder.as_ref())?.strip_prefix('/')?.to_owned());
            let listed: Vec<_> = client.list(Some(&folder)).try_collect().await?;
            let paths = listed.iter().map(|it| it.location.as_ref());
            let folders =
                BTreeSet::from_iter(paths.flat_map(|it| it.match_indices('/').map(|(at, _)| it[..at].to_owned())));
            // A folder's mark is listed as an empty object, without its last slash, so nothing has that name.
            let unless_mark = async |listed: ObjectMeta| {
                if listed.size > 0 {
                    return Ok(Some(listed.location));
                } else if folders.contains(listed.location.as_ref()) {
                    return Ok(None);
                }
                match client.head(&listed.location).await {
                    Err(object_store::Error::NotFound { .. }) => Ok(None),
                    found => found.map(|_| Some(listed.location)),
                }
            };
            let found: Vec<_> =
                stream::iter(listed).map(unless_mark).buffered(super::MOST_AT_ONCE).try_collect().await?;
            Ok(found.into_iter().flatten().filter_map(within).collect())
        })
    }
}
