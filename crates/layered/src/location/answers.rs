//! What an object store answers, before `object_store` reads it. A gateway or a proxy may be answering in its place.

use std::time::Duration;

use async_trait::async_trait;
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
    },
};
use tokio::time::timeout;

/// The longest of Amazon's has 46 letters.
const LONGEST_CODE: usize = 64;

/// A server says nothing while it takes an upload, so that is given this long, and a second more for each so many bytes.
const UPLOAD_LIMIT: Duration = Duration::from_secs(30);
const SLOWEST_BYTES_PER_SECOND: usize = 10_000;

const NOT_IMPLEMENTED: u16 = 501;

/// The refusals that Amazon's own clients repeat whatever their status. `object_store` goes by the status alone.
const PASSING: [&str; 9] = [
    "BandwidthLimitExceeded",
    "PriorRequestNotComplete",
    "RequestLimitExceeded",
    "RequestThrottled",
    "RequestTimeout",
    "RequestTimeoutException",
    "SlowDown",
    "Throttling",
    "ThrottlingException",
];

#[derive(Debug)]
pub(super) struct Vetting;

impl HttpConnector for Vetting {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        // The limit that was on a whole request is put on its silences, since a large shard on a slow link takes long.
        let unlimited = options.clone().with_timeout_disabled();
        let limit = options.get_config_value(&ClientConfigKey::Timeout);
        let limited =
            limit.into_iter().fold(unlimited.clone(), |it, limit| it.with_config(ClientConfigKey::ReadTimeout, limit));
        let connect = |options| ReqwestConnector::default().connect(options);
        Ok(HttpClient::new(Vetted { asking: connect(&limited)?, uploading: connect(&unlimited)? }))
    }
}

#[derive(Debug)]
struct Vetted {
    asking: HttpClient,
    uploading: HttpClient,
}

#[async_trait]
impl HttpService for Vetted {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (length, is_listing) =
            (request.body().content_length(), request.uri().query().is_some_and(|query| query.contains("list-type=")));
        if length == 0 {
            return vet(self.asking.execute(request).await?, is_listing).await;
        }
        let limit = UPLOAD_LIMIT + Duration::from_secs((length / SLOWEST_BYTES_PER_SECOND) as u64);
        let is_conditional = ["if-match", "if-none-match"].iter().any(|&name| request.headers().contains_key(name));
        let upload = timeout(limit, async { vet(self.uploading.execute(request).await?, false).await });
        let outcome = upload.await.unwrap_or_else(|elapsed| Err(HttpError::new(HttpErrorKind::Timeout, elapsed)));
        match outcome {
            Ok(answer) if is_conditional && answer.status() == NOT_IMPLEMENTED => {
                Err(HttpError::new(HttpErrorKind::Unknown, takes_no_conditions()))
            }
            // `object_store` repeats no conditional write that has timed out, but ours are all safe to repeat.
            outcome => outcome.map_err(|why| HttpError::new(HttpErrorKind::Request, why)),
        }
    }
}

async fn vet(answer: HttpResponse, is_listing: bool) -> Result<HttpResponse, HttpError> {
    if answer.status().is_success() && !is_listing {
        return Ok(answer);
    }
    let (mut head, body) = answer.into_parts();
    let body = body.bytes().await?;
    let text = String::from_utf8_lossy(&body);
    if !head.status.is_success() {
        // Errors reach clients, logs and the catalog, and a refusal may quote the key and the token that it was sent.
        let kept = code_in(&text).map(|code| format!("<Code>{code}</Code>")).unwrap_or_default();
        if code_in(&text).is_some_and(|code| PASSING.contains(&code)) {
            head.status = reqwest::StatusCode::SERVICE_UNAVAILABLE;
        }
        Ok(HttpResponse::from_parts(head, kept.into()))
    } else if text.contains("<IsTruncated>true<")
        && text.split_once("<NextContinuationToken>").is_none_or(|(_, token)| token.starts_with('<'))
    {
        // `object_store` would take this page for the last.
        let why = std::io::Error::other(
            "the server cut its listing short, with no token for the rest; it must support ListObjectsV2",
        );
        Err(HttpError::new(HttpErrorKind::Decode, why))
    } else if text.contains("<ListBucketResult") {
        Ok(HttpResponse::from_parts(head, body.into()))
    } else {
        // `object_store` would take any other page for a listing of nothing.
        let why = std::io::Error::other("the answer is not an object store's listing; check the endpoint");
        Err(HttpError::new(HttpErrorKind::Decode, why))
    }
}

pub(super) fn takes_no_conditions() -> std::io::Error {
    std::io::Error::other(
        "the server does not take conditional writes; set AWS_CONDITIONAL_PUT=disabled for the writers",
    )
}

/// The word by which S3's protocol names a refusal, such as `NoSuchKey`.
pub(super) fn code_in(text: &str) -> Option<&str> {
    let (code, _) = text.split_once("<Code>")?.1.split_once("</Code>")?;
    // The name of an access key is all in capitals.
    let is_word = code.chars().all(|it| it.is_ascii_alphanumeric()) && code.contains(char::is_lowercase);
    (is_word && code.len() <= LONGEST_CODE).then_some(code)
}
