//! Whether a request's host name holds its bucket.
//!
//! `PUT /scan1/0001` to `run-a.s3.example` may mean the bucket `run-a` at `s3.example`, or the bucket
//! `scan1` at a gateway called `run-a.s3.example`. The two requests are the same to the byte, and a
//! wrong guess binds an ID for ever. So a bucket is taken from the host's name only under a domain
//! that the operator gave, and from the path only if the name is known to be the gateway's own.
//! Anything else is refused. `journal/decisions/s3-host-names.md` has the alternatives.

use std::net::IpAddr;
use std::str::FromStr;
use std::sync::Arc;

use http::uri::Authority;
use http::{HeaderMap, Uri};
use s3s::host::{S3Host, VirtualHost};
use s3s::{S3Error, S3Result, s3_error};

/// The limit of the DNS.
const MAX_NAME_BYTES: usize = 253;

/// A name of the gateway, under which `BUCKET.NAME` is a bucket.
#[derive(Clone, Debug)]
pub struct Domain(String);

impl FromStr for Domain {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Domain, Self::Err> {
        let name = text.strip_suffix('.').unwrap_or(text);
        match is_name(name) && name.parse::<IpAddr>().is_err() {
            true => Ok(Domain(name.to_ascii_lowercase())),
            false => Err("give a host's name with no port, such as s3.example.org"),
        }
    }
}

fn is_name(text: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    text.len() <= MAX_NAME_BYTES
        && text.split('.').all(|label| !label.is_empty() && label.bytes().all(is_allowed))
}

/// What a `Host` header says.
#[derive(Debug, PartialEq)]
enum Host {
    Gateway,
    Bucket(String),
    Unknown(String),
}

#[derive(Clone)]
pub struct Hosts {
    domains: Arc<[Domain]>,
}

impl Hosts {
    pub fn new(domains: Vec<Domain>) -> Hosts {
        Hosts { domains: domains.into() }
    }

    /// Refuses a request whose bucket is in doubt.
    pub fn check(&self, uri: &Uri, headers: &HeaderMap) -> S3Result<()> {
        let header = match headers.get_all("host").iter().collect::<Vec<_>>()[..] {
            [] if uri.authority().is_none() => return Ok(()),
            [only] => only.to_str().map_err(|_| bad_host())?,
            _ => return Err(bad_host()),
        };
        let host = self.classify(header)?;
        if let Some(target) = uri.authority()
            && self.classify(target.as_str())? != host
        {
            return Err(bad_host());
        }
        let Host::Unknown(name) = host else { return Ok(()) };
        Err(s3_error!(
            InvalidRequest,
            "the host's name {name} may begin with a bucket; start the gateway with --domain and \
             its own name, less any bucket, or use its IP address with path style"
        ))
    }

    fn classify(&self, header: &str) -> S3Result<Host> {
        let authority = Authority::from_str(header).ok().filter(|_| !header.contains('@'));
        let authority = authority.ok_or_else(bad_host)?;
        let spelt = authority.host().strip_suffix('.').unwrap_or(authority.host());
        if spelt.starts_with('[') || spelt.parse::<IpAddr>().is_ok() {
            return Ok(Host::Gateway);
        }
        if !is_name(spelt) {
            return Err(bad_host());
        }
        let name = spelt.to_ascii_lowercase();
        let is_domain = |name: &&str| self.domains.iter().any(|it| it.0 == *name);
        if !name.contains('.') || is_domain(&name.as_str()) {
            return Ok(Host::Gateway);
        }
        let Some(domain) = parents(&name).find(is_domain) else { return Ok(Host::Unknown(name)) };
        let bucket = &spelt[..name.len() - domain.len() - 1];
        // Runs' names tell capitals apart, and hosts' names do not.
        if !name.starts_with(bucket) {
            return Err(s3_error!(InvalidBucketName, "a bucket with capitals needs path style"));
        }
        Ok(Host::Bucket(bucket.into()))
    }
}

impl S3Host for Hosts {
    fn parse_host_header<'a>(&'a self, header: &'a str) -> S3Result<VirtualHost<'a>> {
        Ok(match self.classify(header)? {
            Host::Bucket(bucket) => VirtualHost::new(header).with_bucket(bucket),
            Host::Gateway | Host::Unknown(_) => VirtualHost::new(header),
        })
    }
}

/// For `a.b.c`, these are `b.c` and `c`.
fn parents(name: &str) -> impl Iterator<Item = &str> {
    name.match_indices('.').map(|(at, _)| &name[at + 1..])
}

fn bad_host() -> S3Error {
    s3_error!(InvalidRequest, "the request must name one valid host")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hosts(domains: &[&str]) -> Hosts {
        Hosts::new(domains.iter().map(|it| it.parse().unwrap()).collect())
    }

    #[test]
    fn a_bucket_is_taken_only_from_under_the_longest_domain() {
        let hosts = hosts(&["Lab.example.", "s3.lab.example"]);
        let classify = |header| hosts.classify(header).ok();
        for own in ["10.0.0.1", "[::1]", "[::1]:90", "gateway:90", "S3.lab.example.:90"] {
            assert_eq!(classify(own), Some(Host::Gateway), "{own}");
        }
        for (header, bucket) in [("a.S3.lab.example.:90", "a"), ("a.b.lab.example", "a.b")] {
            assert_eq!(classify(header), Some(Host::Bucket(bucket.into())));
        }
        for other in ["a.10.0.0.1", "a.gateway", "xlab.example", "lab.example.org"] {
            assert_eq!(classify(other), Some(Host::Unknown(other.into())));
        }
        for bad in ["", ".lab.example", "a/b.lab.example", "a@lab.example", "Run.lab.example"] {
            assert_eq!(classify(bad), None, "{bad}");
        }
        for bad in ["", "*.example", "s3.example:9000", "http://s3", "10.0.0.1"] {
            assert!(bad.parse::<Domain>().is_err(), "{bad}");
        }
    }

    #[test]
    fn a_request_that_names_two_hosts_is_refused() {
        let passes = |uri: &str, names: &[&str]| {
            let headers = names.iter().map(|it| (http::header::HOST, it.parse().unwrap()));
            let (hosts, uri) = (hosts(&["s3"]), uri.parse().unwrap());
            hosts.check(&uri, &headers.collect()).is_ok()
        };
        assert!(passes("/key", &[]) && passes("http://a.s3/key", &["a.s3:80"]));
        assert!(!passes("/key", &["a.s3", "b.s3"]));
        assert!(!passes("http://a.s3/key", &["s3"]) && !passes("http://a.s3/key", &[]));
    }
}
