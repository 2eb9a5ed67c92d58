//! Many claimants on one thread, each with its own key, streams and event loop.
//!
//! With a thread for each, 600 of them took half of the machine's cores from the voters, and a voter
//! paid for waking one with every message. Real servers have machines of their own.

use std::os::fd::AsFd;
use std::sync::mpsc::Sender;

use anyhow::Result;
use chunkcast_net::{Driver, now};
use chunkcast_wire::{Outbox, Time};
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use rustix::io::Errno;

use super::claimant::{Claimant, Hand, News};

/// One thread would be the bound, at about 300,000 decisions a second.
pub const TROUPES: usize = 8;

/// Returns when one of the drivers is stopped.
pub fn run(troupe: Vec<(Driver<Hand>, Claimant)>, news: &Sender<News>) -> Result<()> {
    let set = epoll::create(epoll::CreateFlags::CLOEXEC)?;
    for (place, (driver, _)) in (0..).zip(&troupe) {
        epoll::add(&set, driver.as_fd(), epoll::EventData::new_u64(place), epoll::EventFlags::IN)?;
    }
    let mut ready = Vec::with_capacity(troupe.len());
    let mut due_at = vec![Time::ZERO; troupe.len()];
    let mut troupe = Vec::from_iter(troupe.into_iter().map(|it| (it, Outbox::default())));
    loop {
        for (((driver, claimant), out), due_at) in troupe.iter_mut().zip(&mut due_at) {
            if *due_at <= now() {
                let turn = driver.turn(claimant, out, |all| all.for_each(|it| drop(news.send(it))));
                let Some(next) = turn? else { return Ok(()) };
                *due_at = next;
            }
        }
        let span = due_at.iter().copied().fold(Time::NEVER, Time::min) - now();
        match epoll::wait(&set, spare_capacity(&mut ready), Timespec::try_from(span).ok().as_ref())
        {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        ready.drain(..).for_each(|it: epoll::Event| due_at[it.data.u64() as usize] = Time::ZERO);
    }
}
