//! What the S3 library's own HTTP client cannot be told: to follow no redirect, and to make an upload
//! in parts conditional.

use std::time::Duration;

use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};
use reqwest::header::{HeaderValue, IF_NONE_MATCH};
use reqwest::{Client, Method, StatusCode, redirect};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub struct Connector {
    pub client: Client,
    pub may_replace: bool,
}

pub fn client() -> reqwest::Result<Client> {
    Client::builder()
        .user_agent("chunkcast")
        .connect_timeout(CONNECT_TIMEOUT)
        .timeout(REQUEST_TIMEOUT)
        // One connection would carry all transfers.
        .http1_only()
        // Otherwise an archive's server could point every reader at any address.
        .redirect(redirect::Policy::none())
        .build()
}

/// A whole upload does, and the last request of one in parts.
fn makes_an_object(request: &HttpRequest) -> bool {
    match request.uri().query().filter(|it| !it.is_empty()) {
        None => request.method() == Method::PUT,
        Some(query) => request.method() == Method::POST && query.contains("uploadId="),
    }
}

#[async_trait::async_trait]
impl HttpService for Connector {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if !self.may_replace && makes_an_object(&request) {
            let mut if_absent = request.clone();
            if_absent.headers_mut().insert(IF_NONE_MATCH, HeaderValue::from_static("*"));
            let response = self.client.call(if_absent).await?;
            if response.status() != StatusCode::NOT_IMPLEMENTED {
                return Ok(response);
            }
        }
        self.client.call(request).await
    }
}

impl HttpConnector for Connector {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}
