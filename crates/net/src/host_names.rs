//! Addresses that people write, which may name a host.
//!
//! A name can be slow to resolve, go with its machine, or come to mean another address. So a named server also has
//! a *stand-in*: an address that no machine has, and that a stream opens at whatever the name last stood for.

use std::collections::{BTreeMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{fmt, io};

use chunkcast_wire::{Addr, ServerId};

/// Each blocks a thread for as long as the resolver takes.
const MAX_LOOKUPS_AT_ONCE: usize = 32;
/// A name is looked up again only when it is dialled, and then no more often than this.
const LOOK_UP_EVERY: Duration = Duration::from_secs(1);
/// Of 0.0.0.0/8, which is never a destination. The server's number follows.
const STAND_IN_PREFIX: [u8; 2] = [0, 1];

pub(crate) type Resolver = Arc<dyn Fn(&str) -> Result<Addr, String> + Send + Sync>;

/// The address that `IP:PORT` or `NAME:PORT` stands for. Of a name's IPv4 addresses it is the lowest, so that all
/// nodes agree however their resolvers order them.
pub fn resolve(text: &str) -> Result<Addr, String> {
    lowest(text, text.to_socket_addrs())
}

fn lowest(text: &str, found: io::Result<impl Iterator<Item = SocketAddr>>) -> Result<Addr, String> {
    let found = found.map_err(|error| {
        format!("{text} is no NAME:PORT or IP:PORT that is known here: {error}")
    })?;
    let ipv4 =
        found.filter_map(|addr| if let SocketAddr::V4(addr) = addr { Some(addr) } else { None });
    ipv4.min().ok_or_else(|| format!("{text} has no IPv4 address, and IPv6 is not supported"))
}

pub(crate) fn stand_in(server: ServerId, port: u16) -> Addr {
    let ([a, b], [c, d]) = (STAND_IN_PREFIX, server.0.to_be_bytes());
    Addr::new(Ipv4Addr::new(a, b, c, d), port)
}

/// The server whose host name this address stands in for, if it is no machine's.
pub fn stood_in_for(addr: Addr) -> Option<ServerId> {
    let [a, b, c, d] = addr.ip().octets();
    ([a, b] == STAND_IN_PREFIX).then_some(ServerId(u16::from_be_bytes([c, d])))
}

/// The servers' host names, and what is known of each. Clones share that.
#[derive(Clone, Default)]
pub struct HostNames(Option<Arc<Shared>>);

struct Shared {
    resolver: Resolver,
    book: Mutex<Book>,
    answered: Condvar,
}

#[derive(Default)]
struct Book {
    names: BTreeMap<ServerId, Name>,
    /// Each name is in it at most once.
    queue: VecDeque<ServerId>,
    threads: usize,
}

struct Name {
    text: String,
    /// It outlasts a failed lookup, since the machine may still be there.
    found: Option<Ipv4Addr>,
    failure: Option<String>,
    /// `None` while a lookup waits or is under way.
    ended_at: Option<Instant>,
}

impl Name {
    fn has_answer(&self) -> bool {
        self.found.is_some() || self.failure.is_some()
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Book> {
        self.book.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// With no thread to be had, the name waits for the next call.
    fn staff(self: &Arc<Shared>, book: &mut Book) {
        for _ in 0..book.queue.len().min(MAX_LOOKUPS_AT_ONCE - book.threads) {
            let shared = self.clone();
            let spawned =
                std::thread::Builder::new().name("names".into()).spawn(move || shared.work());
            book.threads += usize::from(spawned.is_ok());
        }
    }

    fn work(&self) {
        let mut book = self.lock();
        while let Some(server) = book.queue.pop_front() {
            let text = book.names[&server].text.clone();
            drop(book);
            let answer = (self.resolver)(&text);
            book = self.lock();
            let name = book.names.get_mut(&server).expect("no name is removed");
            name.found = answer.as_ref().ok().map(|it| *it.ip()).or(name.found);
            (name.failure, name.ended_at) = (answer.err(), Some(Instant::now()));
            self.answered.notify_all();
        }
        book.threads -= 1;
    }
}

impl HostNames {
    /// Begins to look them up side by side, in this order.
    pub(crate) fn look_up(names: Vec<(ServerId, String)>, resolver: Resolver) -> HostNames {
        if names.is_empty() {
            return HostNames(None);
        }
        let queue = names.iter().map(|it| it.0).collect();
        let name = |text| Name { text, found: None, failure: None, ended_at: None };
        let names = names.into_iter().map(|(server, text)| (server, name(text))).collect();
        let book = Mutex::new(Book { names, queue, threads: 0 });
        let shared = Arc::new(Shared { resolver, book, answered: Condvar::new() });
        shared.staff(&mut shared.lock());
        HostNames(Some(shared))
    }

    /// Waits until the first lookups of all but `spare` of these servers have ended, or for so long.
    pub(crate) fn wait_for(&self, servers: &[ServerId], spare: usize, patience: Duration) {
        let Some(shared) = &self.0 else { return };
        let lacks_some = |book: &mut Book| {
            let named = servers.iter().filter_map(|it| book.names.get(it));
            let (open, failed) = named.fold((0, 0), |(open, failed), it| {
                let has_failed = it.found.is_none() && it.has_answer();
                (open + usize::from(!it.has_answer()), failed + usize::from(has_failed))
            });
            open > spare.saturating_sub(failed)
        };
        drop(shared.answered.wait_timeout_while(shared.lock(), patience, lacks_some));
    }

    /// The machine's address that `addr` stands for by now, or why there is none.
    pub(crate) fn known(&self, addr: Addr) -> Result<Addr, String> {
        let Some(server) = stood_in_for(addr) else { return Ok(addr) };
        let book = self.0.as_ref().map(|it| it.lock());
        let name = book.as_ref().and_then(|it| it.names.get(&server));
        let name = name.ok_or_else(|| format!("the cluster file has no host name for {server}"))?;
        let is_late = || format!("the name server has yet to answer for {}", name.text);
        let ip = name.found.ok_or_else(|| name.failure.clone().unwrap_or_else(is_late))?;
        Ok(Addr::new(ip, addr.port()))
    }

    /// The same, and has the name looked up again for the next time. It never waits.
    pub(crate) fn to_dial(&self, addr: Addr) -> Result<Addr, String> {
        if let Some((server, shared)) = stood_in_for(addr).zip(self.0.as_ref()) {
            let book = &mut *shared.lock();
            let name = book.names.get_mut(&server);
            let is_due = |it: &mut Instant| it.elapsed() >= LOOK_UP_EVERY;
            book.queue.extend(name.and_then(|it| it.ended_at.take_if(is_due)).and(Some(server)));
            shared.staff(book);
        }
        self.known(addr)
    }

    pub(crate) fn has(&self, server: ServerId) -> bool {
        self.0.as_ref().is_some_and(|it| it.lock().names.contains_key(&server))
    }
}

impl fmt::Debug for HostNames {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("HostNames").finish_non_exhaustive()
    }
}

/// What has been looked up is no part of a cluster file's content.
impl PartialEq for HostNames {
    fn eq(&self, _: &HostNames) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    const LONG: Duration = Duration::from_secs(60);

    fn names(count: u16, resolver: Resolver) -> (HostNames, Vec<ServerId>) {
        let servers = Vec::from_iter((0..count).map(ServerId));
        let texts = servers.iter().map(|&it| (it, format!("{}:1", it.0))).collect();
        (HostNames::look_up(texts, resolver), servers)
    }

    #[test]
    fn a_name_stands_for_its_lowest_ipv4_address() {
        let of = |found: &[&str]| lowest("a:1", Ok(found.iter().map(|it| it.parse().unwrap())));
        assert_eq!(of(&["[::1]:1", "10.0.0.9:1", "10.0.0.2:1"]), resolve("10.0.0.2:1"));
        assert!(of(&["[::1]:1"]).unwrap_err().contains("IPv6"));
        assert!(resolve("no port").unwrap_err().contains("NAME:PORT"));
    }

    #[test]
    fn lookups_run_side_by_side_and_one_that_hangs_holds_up_no_other() {
        let all_have_begun = Barrier::new(7);
        let resolver = move |text: &str| {
            all_have_begun.wait();
            if text == "0:1" {
                std::thread::sleep(2 * LONG);
            }
            resolve("10.0.0.2:1")
        };
        let (names, servers) = names(7, Arc::new(resolver));
        names.wait_for(&servers, 1, LONG);
        assert_eq!(names.known(stand_in(ServerId(6), 2)), resolve("10.0.0.2:2"));
        assert!(names.known(stand_in(ServerId(0), 1)).unwrap_err().contains("yet to answer"));
    }

    #[test]
    fn a_name_that_is_dialled_follows_its_machine_and_outlasts_a_failed_lookup() {
        let answers =
            Mutex::new(vec![resolve("10.0.0.3:1"), Err("away".into()), resolve("10.0.0.2:1")]);
        let resolver = move |_: &str| answers.lock().unwrap().pop().unwrap_or(Err("away".into()));
        let (names, servers) = names(1, Arc::new(resolver));
        names.wait_for(&servers, 0, LONG);
        let (began, addr) = (Instant::now(), stand_in(servers[0], 1));
        while let dialled = names.to_dial(addr)
            && dialled != resolve("10.0.0.3:1")
        {
            assert_eq!(dialled, resolve("10.0.0.2:1"));
            assert!(began.elapsed() < LONG, "it is looked up again");
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}
