//! Read-only HTTP on the caller's thread. It costs nothing while nobody asks.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::ready;
use std::net::IpAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::body::Incoming;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::most_crowded;

/// One more closes [another](most_crowded), so that no stranger shuts out a health check.
const MAX_CONNECTIONS: usize = 64;
const MAX_HEADER_BYTES: usize = 16 << 10;
/// For a connection's one request and its response.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

pub struct Response {
    status: StatusCode,
    content_type: &'static str,
    body: String,
}

impl Response {
    pub fn ok(content_type: &'static str, body: impl Into<String>) -> Response {
        Response { status: StatusCode::OK, content_type, body: body.into() }
    }

    /// For a health check: fine, unless there is `trouble`.
    pub fn verdict(trouble: Option<&str>) -> Response {
        match trouble {
            None => Self::plain(StatusCode::OK, "ok"),
            Some(trouble) => Self::plain(StatusCode::SERVICE_UNAVAILABLE, trouble),
        }
    }

    pub fn not_found(paths: &str) -> Response {
        Self::plain(StatusCode::NOT_FOUND, &format!("try {paths}"))
    }

    fn plain(status: StatusCode, line: &str) -> Response {
        Response { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n") }
    }
}

/// Answers each `GET` by its path, for as long as the process lives.
pub fn serve(listener: std::net::TcpListener, respond: impl Fn(&str) -> Response) -> ! {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("a process that is starting has descriptors to spare");
    runtime.block_on(async {
        let listener =
            listener.set_nonblocking(true).and_then(|()| TcpListener::from_std(listener));
        let listener = listener.expect("a bound listener can be polled");
        let mut connections = FuturesUnordered::new();
        // Oldest first. Dropping one closes its connection.
        let mut closers = VecDeque::<(oneshot::Sender<()>, IpAddr)>::new();
        loop {
            tokio::select! {
                // What has been asked is answered before a newcomer can close it.
                biased;
                Some(()) = connections.next() => {}
                (stream, from) = accept(&listener) => {
                    closers.retain(|(closer, _)| !closer.is_closed());
                    if closers.len() == MAX_CONNECTIONS {
                        let oldest = most_crowded(closers.iter().map(|it| it.1).enumerate());
                        oldest.and_then(|place| closers.remove(place));
                    }
                    let (closer, closed) = oneshot::channel();
                    closers.push_back((closer, from));
                    connections.push(serve_connection(stream, closed, &respond));
                }
            }
        }
    })
}

async fn accept(listener: &TcpListener) -> (TcpStream, IpAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, from)) => return (stream, from.ip()),
            Err(_) => sleep(PAUSE_AFTER_FAILED_ACCEPT).await,
        }
    }
}

async fn serve_connection(
    stream: TcpStream,
    closed: oneshot::Receiver<()>,
    respond: &impl Fn(&str) -> Response,
) {
    let service = service_fn(|request| ready(Ok::<_, Infallible>(answer(&request, respond))));
    let connection = http1::Builder::new()
        .keep_alive(false)
        .half_close(true)
        .title_case_headers(true)
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    // A connection's failure concerns only its client.
    tokio::select! {
        biased;
        _ = timeout(CONNECTION_TIMEOUT, connection) => {}
        _ = closed => {}
    }
}

fn answer(
    request: &Request<Incoming>,
    respond: impl Fn(&str) -> Response,
) -> hyper::Response<String> {
    let Response { status, content_type, body } = match *request.method() {
        Method::GET => respond(request.uri().path()),
        _ => Response::plain(StatusCode::NOT_IMPLEMENTED, "this is read-only; use GET"),
    };
    hyper::Response::builder()
        .status(status)
        .header(CONTENT_TYPE, content_type)
        .header(CACHE_CONTROL, "no-store")
        .body(body)
        .expect("the headers are constants")
}

#[cfg(test)]
mod tests {
    use std::io::{self, Read, Write};
    use std::net::{Shutdown, SocketAddr, TcpStream};

    use super::*;

    fn echo_server() -> SocketAddr {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let addr = listener.local_addr().unwrap();
        std::thread::spawn(move || serve(listener, |path| Response::ok("text/plain", path)));
        addr
    }

    /// What the server sends until it closes or resets the connection.
    fn ask(addr: SocketAddr, request: &[u8]) -> String {
        let mut stream = TcpStream::connect(addr).unwrap();
        let mut reply = Vec::new();
        _ = stream.write_all(request).and_then(|()| stream.shutdown(Shutdown::Write));
        _ = stream.read_to_end(&mut reply);
        String::from_utf8_lossy(&reply).into()
    }

    fn is_open(stream: &TcpStream) -> bool {
        stream.set_nonblocking(true).unwrap();
        stream.peek(&mut [0]).is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
    }

    fn assert_live(addr: SocketAddr) {
        let reply = ask(addr, b"GET /live?x=1 HTTP/1.1\r\n\r\n");
        assert!(
            reply.starts_with("HTTP/1.1 200 OK") && reply.ends_with("\r\n\r\n/live"),
            "{reply}"
        );
    }

    #[test]
    fn a_request_is_answered_while_25_earlier_connections_stay_idle() {
        let addr = echo_server();
        let idle = [(); 25].map(|()| TcpStream::connect(addr).unwrap());
        assert_live(addr);
        assert!(idle.iter().all(is_open));
    }

    #[test]
    fn a_connection_beyond_the_limit_closes_the_oldest() {
        let addr = echo_server();
        let mut idle = [(); MAX_CONNECTIONS].map(|()| TcpStream::connect(addr).unwrap());
        assert_live(addr);
        assert_eq!(idle[0].read(&mut [0]).unwrap(), 0);
        assert!(idle[1..].iter().all(is_open));
    }

    #[tokio::test]
    async fn a_flood_from_one_address_closes_no_connection_of_another() {
        let (addr, socket) = (echo_server(), tokio::net::TcpSocket::new_v4().unwrap());
        socket.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        let scraper = socket.connect(addr).await.unwrap().into_std().unwrap();
        let _flood = [(); MAX_CONNECTIONS].map(|()| TcpStream::connect(addr).unwrap());
        assert_live(addr);
        assert!(is_open(&scraper));
    }

    #[tokio::test(start_paused = true)]
    async fn an_unfinished_request_is_closed_at_the_timeout() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        client.write_all(b"GET /live HT").unwrap();
        let (stream, (_closer, closed)) = (accept(&listener).await.0, oneshot::channel());
        let start = tokio::time::Instant::now();
        serve_connection(stream, closed, &|_| unreachable!()).await;
        assert_eq!(start.elapsed().as_secs(), CONNECTION_TIMEOUT.as_secs());
    }

    #[test]
    fn bad_requests_are_refused() {
        let addr = echo_server();
        let long = format!("GET / HTTP/1.1\r\nX: {}\r\n\r\n", "x".repeat(2 * MAX_HEADER_BYTES));
        for (request, status) in
            [("nonsense\r\n\r\n", 400), (&long, 431), ("PUT / HTTP/1.1\r\n\r\n", 501)]
        {
            let reply = ask(addr, request.as_bytes());
            assert!(reply.starts_with(&format!("HTTP/1.1 {status}")), "{reply}");
        }
        assert_live(addr);
    }
}
