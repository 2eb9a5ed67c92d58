//! Read-only HTTP on one thread, one request at a time. It costs nothing while nobody asks.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

const REQUEST_BYTES_MAX: usize = 16 << 10;
const HEADERS_MAX: usize = 64;
/// How long one visitor may keep the others waiting. Browsers open connections that they never use.
const ASK_WITHIN: Duration = Duration::from_millis(500);
const TAKE_WITHIN: Duration = Duration::from_secs(2);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

pub struct Response {
    pub status: &'static str,
    pub content_type: &'static str,
    pub body: String,
}

impl Response {
    pub fn ok(content_type: &'static str, body: impl Into<String>) -> Response {
        Response { status: "200 OK", content_type, body: body.into() }
    }

    /// For a health check: fine, unless there is `trouble`.
    pub fn verdict(trouble: Option<&str>) -> Response {
        trouble.map_or(Self::plain("200 OK", "ok"), |it| Self::plain("503 Service Unavailable", it))
    }

    pub fn not_found(paths: &str) -> Response {
        Self::plain("404 Not Found", &format!("try {paths}"))
    }

    fn plain(status: &'static str, line: &str) -> Response {
        Response { status, content_type: "text/plain; charset=utf-8", body: format!("{line}\n") }
    }
}

/// Answers each `GET` by its path, for as long as the process lives.
pub fn serve(listener: TcpListener, respond: impl Fn(&str) -> Response) -> ! {
    loop {
        match listener.accept() {
            // A visitor that fails has only itself to tell.
            Ok((stream, _)) => drop(converse(stream, &respond)),
            Err(_) => std::thread::sleep(PAUSE_AFTER_ERROR),
        }
    }
}

fn converse(mut stream: TcpStream, respond: &impl Fn(&str) -> Response) -> io::Result<()> {
    // A timeout of zero is refused, which ends the conversation.
    let left = |deadline: Instant| Some(deadline.saturating_duration_since(Instant::now()));
    let (mut request, mut len) = ([0; REQUEST_BYTES_MAX], 0);
    let deadline = Instant::now() + ASK_WITHIN;
    let Response { status, content_type, body } = loop {
        stream.set_read_timeout(left(deadline))?;
        match stream.read(&mut request[len..])? {
            0 => return Ok(()),
            more => len += more,
        }
        if let Some(response) = answer(&request[..len], respond) {
            break response;
        }
    };
    let text = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
         Cache-Control: no-store\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
    let (mut rest, deadline) = (text.as_bytes(), Instant::now() + TAKE_WITHIN);
    while !rest.is_empty() {
        stream.set_write_timeout(left(deadline))?;
        rest = &rest[stream.write(rest)?..];
    }
    Ok(())
}

/// `None` while the request is incomplete.
fn answer(bytes: &[u8], respond: &impl Fn(&str) -> Response) -> Option<Response> {
    let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
    let mut request = httparse::Request::new(&mut headers);
    Some(match (request.parse(bytes), request.method) {
        (Ok(httparse::Status::Partial), _) => return None,
        (Ok(_), Some("GET")) => respond(request.path?.split('?').next()?),
        (Ok(_), _) => Response::plain("501 Not Implemented", "this is read-only; use GET"),
        (Err(error), _) => Response::plain("400 Bad Request", &error.to_string()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn echo(path: &str) -> Response {
        Response::ok("text/plain", path)
    }

    #[test]
    fn fuzz_request() {
        bolero::check!().for_each(|bytes| {
            answer(bytes, &echo);
            answer(&[b"GET /", bytes, b" HTTP/1.1\r\n\r\n"].concat(), &echo);
        });
    }

    #[test]
    fn a_silent_visitor_does_not_shut_out_the_next() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let addr = listener.local_addr().unwrap();
        let [_silent, mut next] = [(); 2].map(|()| TcpStream::connect(addr).unwrap());
        next.write_all(b"GET /live?x=1 HTTP/1.1\r\n\r\n").unwrap();
        std::thread::spawn(move || serve(listener, echo));
        assert!(io::read_to_string(next).unwrap().ends_with("\r\n\r\n/live"));
    }
}
