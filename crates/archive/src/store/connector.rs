//! What the S3 library's own HTTP client cannot be told: to follow no redirect, to make an upload in
//! parts conditional, and to wait for a server that throttles.

use std::error::Error;
use std::io;
use std::time::{Duration, Instant};

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};
use reqwest::header::{HeaderValue, IF_NONE_MATCH};
use reqwest::{Client, Method, StatusCode, redirect};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
/// After each answer that asks to slow down, the pause doubles within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(2));

#[derive(Clone, Debug)]
pub struct Connector {
    pub client: Client,
    pub may_replace: bool,
}

pub fn client(is_plain_http: bool) -> io::Result<Client> {
    // Otherwise the host's certificates are loaded, and it may have none.
    let builder =
        if is_plain_http { Client::builder().tls_certs_only([]) } else { Client::builder() };
    builder
        .user_agent("chunkcast")
        .connect_timeout(CONNECT_TIMEOUT)
        .timeout(REQUEST_TIMEOUT)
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

impl Connector {
    /// The caller's patience usually ends first.
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (began, mut pause) = (Instant::now(), PAUSES.0);
        loop {
            let response = self.client.call(request.clone()).await?;
            let is_passing = match response.status() {
                StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS => true,
                // Another conditional upload of the object is under way.
                StatusCode::CONFLICT => request.method() == Method::PUT,
                _ => false,
            };
            if !is_passing || began.elapsed() >= REQUEST_TIMEOUT {
                return Ok(response);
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
