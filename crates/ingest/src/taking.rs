//! The thread that hands the stream's messages and the news of its connection to the cores.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chunkcast_wire::Time;
use tokio::time::{sleep, timeout};

use crate::cores::lines::Line;
use crate::cores::{Cores, Write};
use crate::driver::Driver;
use crate::stream::{Arrival, Event, Stream};
use crate::tally::INTRODUCTION;
use crate::{POLL_EVERY, message, unix_seconds};

/// How long a receiver that shares its detector takes no message, so that the others know of it first.
pub const ANNOUNCE_PATIENCE: Duration = Duration::from_secs(1);
const STALLED_AFTER: Duration = Duration::from_millis(20);

/// Returns when the receiver has left the detector, and every message is in the cores' charge.
pub async fn take_all(stream: Stream, is_shared: bool, counts_series: bool, driver: &Arc<Driver>) {
    if !driver.has_a_place() {
        tracing::error!("neither the spool nor the cluster answers, so no message is taken yet");
        driver.cores().counts().is_stalled = true;
        while !driver.has_a_place() && !driver.wishes.is_to_leave() {
            sleep(POLL_EVERY).await;
        }
        driver.cores().counts().set_stalled(false);
    }
    let (mut news, mut last_line) = (News::default(), 0);
    for (line, arrival) in stream.connect() {
        if std::mem::replace(&mut last_line, line) != line {
            driver.cores().turn_to(line);
        }
        match arrival {
            Arrival::Parts { parts, came_after } => {
                for message in message::split(&parts) {
                    let refused = driver.change(|cores, now| {
                        let write = cores.name(now, unix_seconds(), message);
                        driver.wishes.needs_witness.store(cores.handover().is_some(), Relaxed);
                        driver.wishes.needs_one_line.store(cores.needs_one_line(), Relaxed);
                        (!offer(cores, now, &write, came_after)).then_some(write)
                    });
                    if let Some(write) = refused {
                        accept(driver, write, came_after).await;
                    }
                }
            }
            Arrival::Piece { name, bytes, came_after } => {
                let write =
                    driver.cores().name_malformed(&name, &"it has over 1 GiB in all", bytes);
                accept(driver, write, came_after).await;
            }
            Arrival::Event(Event::Greeted { token, handover, go }) => {
                driver.wishes.needs_witness.store(handover.is_some(), Relaxed);
                driver.cores().connect(token.clone(), handover);
                if counts_series {
                    tokio::spawn(driver.clone().keep_meeting_peers(token.clone()));
                    tokio::spawn(driver.clone().keep_listening(token.clone()));
                } else if is_shared {
                    tokio::spawn(driver.clone().keep_proving(token.clone()));
                }
                if is_shared || counts_series {
                    let announced = tokio::spawn(driver.clone().announce(token));
                    let introduced = async {
                        drop(announced.await);
                        if counts_series && driver.has_peers().await {
                            sleep(INTRODUCTION).await;
                        }
                    };
                    drop(timeout(ANNOUNCE_PATIENCE, introduced).await);
                }
                drop(go);
            }
            Arrival::Event(event) => {
                driver.change(|cores, now| news.take_note(cores, now, line, event))
            }
        }
    }
}

fn offer(cores: &mut Cores, now: Time, write: &Write, came_after: Time) -> bool {
    let is_taken = cores.accept(now, write, came_after);
    if is_taken {
        cores.counts().set_stalled(false);
    }
    is_taken
}

async fn accept(driver: &Arc<Driver>, write: Write, came_after: Time) {
    let mut accepted = std::pin::pin!(async {
        while !driver.change(|cores, now| offer(cores, now, &write, came_after)) {
            driver.progress_made.notified().await;
        }
    });
    if timeout(STALLED_AFTER, &mut accepted).await.is_err() {
        driver.cores().counts().set_stalled(true);
        accepted.await;
    }
}

/// Keeps the log from repeating itself.
#[derive(Default)]
struct News {
    violations: u64,
    /// The connections on which the detector answers.
    in_reach: BTreeSet<Line>,
    /// Those that have finished their handshakes.
    ready: BTreeSet<Line>,
    /// The causes of failed attempts that have been logged since the last connection.
    causes: Vec<String>,
}

impl News {
    fn take_note(&mut self, cores: &mut Cores, now: Time, line: Line, event: Event) {
        match event {
            Event::Greeted { .. } => unreachable!("the caller deals with it"),
            Event::Left(answer) => drop(answer.send(cores.handover().cloned())),
            Event::Connected => {
                self.ready.insert(line);
                self.in_reach.insert(line);
                self.causes.clear();
                tracing::info!("connected to the detector");
            }
            Event::InReach(true) => {
                if self.ready.contains(&line) && self.in_reach.insert(line) {
                    tracing::info!("the detector answers again");
                }
            }
            Event::InReach(false) => {
                if self.in_reach.remove(&line) {
                    tracing::warn!("lost the detector: it is off, or the network is cut");
                }
            }
            Event::Closed | Event::Broken(_) => {
                cores.disconnect(now);
                self.ready.remove(&line);
                let was_connected = self.in_reach.remove(&line);
                if let (Event::Broken(why), true) = (event, self.in_reach.is_empty()) {
                    self.explain(was_connected, &why);
                }
            }
            Event::CutShort => {
                cores.counts().dropped += 1;
                cores.counts().last_loss_at = Some(now);
                tracing::error!("the connection ended in the middle of a message, which is lost");
            }
            Event::LeftInMidStream => tracing::warn!(
                "left in mid-stream, so the detector drops what it had queued for this receiver"
            ),
        }
        cores.counts().is_connected = !self.in_reach.is_empty();
    }

    fn explain(&mut self, was_connected: bool, why: &io::Error) {
        if was_connected {
            tracing::warn!("lost the detector, and will connect again: {why}");
        }
        if why.kind() == ErrorKind::InvalidData {
            self.violations += 1;
            if self.violations.is_power_of_two() {
                let violations = self.violations;
                tracing::error!(violations, "cannot read the detector: {why}; connecting again");
            }
        } else if !was_connected && !self.causes.contains(&why.to_string()) {
            self.causes.push(why.to_string());
            tracing::warn!("cannot connect to the detector, and keeps trying: {why}");
        }
    }
}
