//! What the S3 library's own HTTP client cannot be told: to follow no redirect, to make an upload in
//! parts conditional, to wait for a server that throttles or restarts, and to heed a word of expiry.

use std::error::Error;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::header::{HeaderValue, IF_NONE_MATCH};
use reqwest::{Client, Method, StatusCode, redirect};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const LONGEST_SILENCE: Duration = Duration::from_secs(300);
/// A request is repeated with the same signature, which lasts for 15 minutes.
const LONGEST_REPEATING: Duration = Duration::from_secs(600);
/// After each failure that may pass, the pause doubles within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(2));

#[derive(Clone, Debug)]
pub struct Connector {
    pub client: Client,
    pub may_replace: bool,
    pub remarks: Arc<Mutex<Remarks>>,
}

/// What the server has said, and the S3 library would not pass on.
#[derive(Clone, Debug, Default)]
pub struct Remarks {
    /// The last `x-amz-expiration` of any object.
    pub expiry: Option<String>,
    /// Why the last request is being repeated, if it is.
    pub failure: Option<String>,
}

pub fn client(is_plain_http: bool) -> io::Result<Client> {
    // Otherwise the host's certificates are loaded, and it may have none.
    let builder = match is_plain_http {
        true => Client::builder().tls_certs_only([]),
        false => Client::builder().tls_backend_preconfigured(super::trust::config()?),
    };
    builder
        .user_agent("chunkcast")
        .connect_timeout(CONNECT_TIMEOUT)
        .read_timeout(LONGEST_SILENCE)
        // One connection would carry all transfers.
        .http1_only()
        // Otherwise an archive's server could point every reader at any address.
        .redirect(redirect::Policy::none())
        .build()
        .map_err(|error| io::Error::other(error.source().unwrap_or(&error).to_string()))
}

/// A whole upload does, and the last request of one in parts.
fn makes_an_object(request: &HttpRequest) -> bool {
    match request.uri().query().filter(|it| !it.is_empty()) {
        None => request.method() == Method::PUT,
        Some(query) => request.method() == Method::POST && query.contains("uploadId="),
    }
}

/// The error, and all that led to it. `io::Error` hides what it wraps from `source`.
fn causes<'a>(error: &'a (dyn Error + 'static)) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&it| match it.downcast_ref::<io::Error>() {
        Some(wrapper) => wrapper.get_ref().map(|it| it as _),
        None => it.source(),
    })
}

/// Why the request should be sent again, unless this outcome stands.
fn passing_failure(
    request: &HttpRequest,
    outcome: &Result<HttpResponse, HttpError>,
) -> Option<String> {
    use HttpErrorKind::{Connect, Interrupted, Request, Timeout};
    match outcome {
        Ok(response) => match response.status().as_u16() {
            429 | 502..=504 => true,
            // Another conditional upload of the object is under way.
            409 => request.method() == Method::PUT,
            _ => false,
        }
        .then(|| response.status().to_string()),
        Err(error) if matches!(error.kind(), Connect | Interrupted | Request | Timeout) => {
            causes(error).last().map(ToString::to_string)
        }
        Err(_) => None,
    }
}

/// No repetition mends a certificate, and the library's own error would not name it.
fn with_tls_fault(error: HttpError) -> HttpError {
    let Some(fault) = causes(&error).find_map(|it| it.downcast_ref::<rustls::Error>()) else {
        return error;
    };
    let why = format!("{fault}; a private certificate or authority belongs in AWS_CA_BUNDLE");
    HttpError::new(HttpErrorKind::Unknown, io::Error::other(why))
}

impl Connector {
    fn remarks(&self) -> MutexGuard<'_, Remarks> {
        self.remarks.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The caller's patience usually ends first.
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (began, mut pause) = (Instant::now(), PAUSES.0);
        loop {
            let outcome = self.client.call(request.clone()).await.map_err(with_tls_fault);
            let failure = passing_failure(&request, &outcome);
            self.remarks().failure.clone_from(&failure);
            if let Ok(response) = &outcome
                && let Some(expiry) = response.headers().get("x-amz-expiration")
                && !expiry.is_empty()
            {
                self.remarks().expiry = Some(String::from_utf8_lossy(expiry.as_bytes()).into());
            }
            if failure.is_none() || began.elapsed() >= LONGEST_REPEATING {
                return outcome;
            }
            tokio::time::sleep(pause).await;
            pause = PAUSES.1.min(pause * 2);
        }
    }
}

#[async_trait::async_trait]
impl HttpService for Connector {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if !self.may_replace && makes_an_object(&request) {
            let mut if_absent = request.clone();
            if_absent.headers_mut().insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
            let response = self.send(if_absent).await?;
            if response.status() != StatusCode::NOT_IMPLEMENTED {
                return Ok(response);
            }
        }
        self.send(request).await
    }
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}
