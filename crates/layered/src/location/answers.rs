//! What an object store answers, before `object_store` reads it. A gateway or a proxy may be answering in its place.

use async_trait::async_trait;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
    },
};

/// The longest of Amazon's has 46 letters.
const LONGEST_CODE: usize = 64;

#[derive(Debug)]
pub(super) struct Vetting;

impl HttpConnector for Vetting {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Vetted(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Vetted(HttpClient);

#[async_trait]
impl HttpService for Vetted {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|query| query.contains("list-type="));
        let answer = self.0.execute(request).await?;
        if answer.status().is_success() && !is_listing {
            return Ok(answer);
        }
        let (head, body) = answer.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        if !head.status.is_success() {
            // Errors reach clients, logs and the catalog, and a refusal may quote the key and the token that it was sent.
            let kept = code_in(&text).map(|code| format!("<Code>{code}</Code>")).unwrap_or_default();
            Ok(HttpResponse::from_parts(head, kept.into()))
        } else if text.contains("<ListBucketResult") {
            Ok(HttpResponse::from_parts(head, body.into()))
        } else {
            // `object_store` would take any other page for a listing of nothing.
            let why = std::io::Error::other("the answer is not an object store's listing; check the endpoint");
            Err(HttpError::new(HttpErrorKind::Decode, why))
        }
    }
}

/// The word by which S3's protocol names a refusal, such as `NoSuchKey`.
pub(super) fn code_in(text: &str) -> Option<&str> {
    let (code, _) = text.split_once("<Code>")?.1.split_once("</Code>")?;
    // The name of an access key is all in capitals.
    let is_word = code.chars().all(|it| it.is_ascii_alphanumeric()) && code.contains(char::is_lowercase);
    (is_word && code.len() <= LONGEST_CODE).then_some(code)
}
