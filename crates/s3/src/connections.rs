//! HTTP connections, and the bounds on what someone with no key can make the gateway hold.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, SystemTime};

use chunkcast_watch::most_crowded;
use chunkcast_wire::MAX_CHUNK_BYTES;
use http::header::CONNECTION;
use http::{HeaderValue, Request};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use s3s::access::{S3Access, S3AccessContext};
use s3s::service::S3Service;
use s3s::{Body, HttpError, HttpResponse, S3Result, s3_error};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, Semaphore};

use crate::blocks::{Blocks, BodyEnd};
use crate::counters::Counters;
use crate::errors::refuse;
use crate::hosts::Hosts;
use crate::signatures::check_expiry;
use crate::{MAX_XML_BYTES, asked, dialect, forms};

/// When all are taken, a new connection replaces [one](most_crowded) that has never made a signed request.
/// If there is none, it waits.
const MAX_CONNECTIONS: usize = 1024;
/// For each connection. It also bounds a request's headers.
const BUFFER_BYTES: usize = 64 << 10;
/// `s3s` gathers a browser's form upload whole, and that has up to 64 MiB.
const MAX_FORM_UPLOADS: usize = 3;
/// So one address cannot take every turn.
const MAX_FORM_UPLOADS_OF_AN_ADDRESS: usize = 2;
/// Browsers do not retry, so a form waits a while for its turn. It holds only its connection then.
const WAIT_FOR_FORM_TURN: Duration = Duration::from_secs(5);
const FORM_UPLOAD_TIMEOUT: Duration = Duration::from_secs(120);
/// A peer that takes no bytes for this long loses its connection, and the memory of its download.
const STALLED_PEER_TIMEOUT: Duration = Duration::from_secs(60);
/// What still comes after the last response is read and dropped for this long. A socket that closes with
/// unread bytes sends a reset, and a client that is still sending would get that in place of the response.
const LINGER: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

pub struct Connections {
    service: S3Service,
    /// A form's signature lasts longer than that of a request.
    form_service: S3Service,
    counters: Arc<Counters>,
    slots: Arc<Semaphore>,
    form_uploads: Semaphore,
    unauthenticated: Mutex<Unauthenticated>,
}

#[derive(Default)]
struct Unauthenticated {
    /// By the connection's number, so the oldest is first. A notification closes the connection.
    open: BTreeMap<u64, (IpAddr, Arc<Notify>)>,
    evicted: u64,
}

pub struct Census {
    pub open: u64,
    pub evicted: u64,
}

/// Travels with each request, so that a good signature can vouch for its connection.
#[derive(Clone)]
struct Connection {
    all: Arc<Connections>,
    number: u64,
    /// All connections from one address share it.
    form_uploads: Arc<Semaphore>,
}

/// Admits only signed requests whose meaning is certain. `s3s` has verified the signature by then.
pub struct Admission {
    pub hosts: Hosts,
    pub only_forms: bool,
}

#[async_trait::async_trait]
impl S3Access for Admission {
    async fn check(&self, context: &mut S3AccessContext<'_>) -> S3Result<()> {
        if context.credentials().is_none() {
            return Err(s3_error!(AccessDenied, "a signature is required"));
        }
        if self.only_forms && context.s3_op().name() != "PostObject" {
            return Err(s3_error!(MalformedPOSTRequest));
        }
        if let Some(connection) = context.extensions_mut().get::<Connection>() {
            connection.all.unauthenticated().open.remove(&connection.number);
        }
        self.hosts.check(context.uri(), context.headers())?;
        asked::check_operation(context.s3_op().name(), context.uri())
    }
}

impl Connections {
    pub fn new(
        service: S3Service,
        form_service: S3Service,
        counters: Arc<Counters>,
    ) -> Connections {
        Connections {
            service,
            form_service,
            counters,
            slots: Arc::new(Semaphore::new(MAX_CONNECTIONS)),
            form_uploads: Semaphore::new(MAX_FORM_UPLOADS),
            unauthenticated: Mutex::default(),
        }
    }

    pub fn census(&self) -> Census {
        let open = (MAX_CONNECTIONS - self.slots.available_permits()) as u64;
        Census { open, evicted: self.unauthenticated().evicted }
    }

    pub async fn accept_all(self: Arc<Self>, listener: TcpListener) {
        let mut by_address = BTreeMap::<IpAddr, Weak<Semaphore>>::new();
        for number in 0.. {
            let Ok((socket, from)) = listener.accept().await else {
                // The descriptors may have run out before the slots.
                self.evict_one();
                tokio::time::sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                continue;
            };
            if self.slots.available_permits() == 0 {
                self.evict_one();
            }
            let slot = self.slots.clone().acquire_owned().await.expect("it is never closed");
            let evicted = Arc::new(Notify::new());
            self.unauthenticated().open.insert(number, (from.ip(), evicted.clone()));
            let form_uploads = by_address.get(&from.ip()).and_then(Weak::upgrade);
            let form_uploads = form_uploads.unwrap_or_else(|| {
                let new = Arc::new(Semaphore::new(MAX_FORM_UPLOADS_OF_AN_ADDRESS));
                by_address.retain(|_, it| it.strong_count() > 0);
                by_address.insert(from.ip(), Arc::downgrade(&new));
                new
            });
            let connection = Connection { all: self.clone(), number, form_uploads };
            tokio::spawn(async move {
                tokio::select! {
                    () = connection.serve(socket) => {}
                    () = evicted.notified() => {}
                }
                connection.all.unauthenticated().open.remove(&number);
                drop(slot);
            });
        }
    }

    fn evict_one(&self) {
        let mut unauthenticated = self.unauthenticated();
        let oldest = most_crowded(unauthenticated.open.iter().map(|(&number, it)| (number, it.0)));
        if let Some((_, oldest)) = oldest.and_then(|number| unauthenticated.open.remove(&number)) {
            oldest.notify_one();
            unauthenticated.evicted += 1;
        }
    }

    fn unauthenticated(&self) -> MutexGuard<'_, Unauthenticated> {
        self.unauthenticated.lock().unwrap_or_else(PoisonError::into_inner)
    }

    async fn respond(
        &self,
        mut request: Request<Body>,
        own_form_uploads: &Semaphore,
        end: BodyEnd,
    ) -> Result<HttpResponse, HttpError> {
        if let Err(error) = check_expiry(request.uri(), request.headers(), SystemTime::now()) {
            return refuse(error);
        }
        let is_form = forms::is_form_upload(&request);
        Blocks::install(&mut request, if is_form { MAX_CHUNK_BYTES } else { MAX_XML_BYTES }, end);
        if !is_form {
            return dialect::call(&self.service, request).await;
        }
        let upload = async {
            if let Some(refusal) = forms::admit(&self.form_service, &mut request).await? {
                return Ok(refusal);
            }
            let turns =
                async { (own_form_uploads.acquire().await, self.form_uploads.acquire().await) };
            match tokio::time::timeout(WAIT_FOR_FORM_TURN, turns).await {
                Ok(_turns) => dialect::call_with_form(&self.form_service, request).await,
                Err(_) => refuse(s3_error!(SlowDown, "too many form uploads at once")),
            }
        };
        let response = tokio::time::timeout(FORM_UPLOAD_TIMEOUT, upload).await;
        response.unwrap_or_else(|_| refuse(s3_error!(RequestTimeout)))
    }
}

impl Connection {
    async fn serve(&self, mut socket: TcpStream) {
        let options = socket2::SockRef::from(&socket);
        // A proxy that speaks HTTP/1.0 takes a plain close for the end of an answer. So a connection
        // ends with a reset if an answer breaks off, or the gateway is killed.
        let configured = options
            .set_tcp_nodelay(true)
            .and_then(|()| options.set_linger(Some(Duration::ZERO)))
            .and_then(|()| options.set_tcp_user_timeout(Some(STALLED_PEER_TIMEOUT)));
        if let Err(error) = configured {
            return tracing::debug!(%error, "a connection could not be set up");
        }
        let service = service_fn(|mut request: Request<Incoming>| {
            let Connection { all, form_uploads, .. } = self.clone();
            request.extensions_mut().insert(self.clone());
            async move {
                let end = BodyEnd::of(&request);
                let response = all.respond(request.map(Body::from), &form_uploads, end.clone());
                let mut response = dialect::finish(response.await?);
                // hyper closes such a connection unannounced, under the client's next request.
                if !end.is_reached() {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                all.counters.count_response(response.status());
                Ok::<_, HttpError>(response)
            }
        });
        // With a timer, a connection that sends no request is closed after half a minute.
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).max_buf_size(BUFFER_BYTES);
        let served = http.serve_connection(TokioIo::new(&mut socket), service).await;
        if !served.as_ref().is_err_and(hyper::Error::is_user) {
            let _ = socket2::SockRef::from(&socket).set_linger(None);
        }
        if let Err(error) = served {
            return tracing::debug!(%error, "a connection ended badly");
        }
        let _ = tokio::time::timeout(LINGER, tokio::io::copy(&mut socket, &mut tokio::io::sink()))
            .await;
    }
}
