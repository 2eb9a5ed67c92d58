//! Taking each message from the stream, and giving it its name.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tokio::time::sleep;

use crate::POLL_EVERY;
use crate::delivery::Delivery;
use crate::header::Header;
use crate::link::Event;
use crate::message::{self, short_hash};
use crate::naming::Naming;
use crate::stream::{Arrival, Stream};

/// Returns when the receiver has left the detector, and every message is in the delivery's charge.
pub async fn read(stream: Stream, is_shared: bool, delivery: &Arc<Delivery>) {
    let (counters, tracker) = (&delivery.counters, &delivery.tracker);
    if !delivery.has_a_place() {
        tracing::error!("neither the spool nor the cluster answers, so no message is taken yet");
        counters.is_stalled.store(true, Relaxed);
        while !delivery.has_a_place() && !stream.departure.is_wanted() {
            sleep(POLL_EVERY).await;
        }
        counters.set_stalled(false);
    }
    let (naming, mut violations) = (Naming { tracker, counters, is_shared }, 0);
    let awaits_notes = |header: &Header| {
        (delivery.awaits_spools_notes()
            || (delivery.awaits_clusters_notes() && !naming.knows(header)))
            && naming.needs_notes(header)
    };
    for arrival in stream.connect() {
        match arrival {
            Arrival::Parts(parts) => {
                for message in message::split(&parts) {
                    counters.received.fetch_add(1, Relaxed);
                    let (id, pending) = match Header::parse(&message) {
                        Ok(header) => {
                            while awaits_notes(&header) {
                                sleep(POLL_EVERY).await;
                            }
                            naming.name(&header)
                        }
                        Err(why) => naming.name_malformed(&short_hash(&message), &why),
                    };
                    delivery.accept(id, message, pending).await;
                }
            }
            Arrival::Piece { name, bytes } => {
                counters.received.fetch_add(1, Relaxed);
                let (id, pending) = naming.name_malformed(&name, &"it has over 1 GiB in all");
                delivery.accept(id, bytes, pending).await;
            }
            Arrival::Event(event) => take_note(event, delivery, &mut violations),
        }
    }
    counters.is_connected.store(false, Relaxed);
    tracker.hand_over();
}

fn take_note(event: Event, Delivery { counters, tracker, .. }: &Delivery, violations: &mut u64) {
    match event {
        Event::Connected => {
            counters.is_connected.store(true, Relaxed);
            tracing::info!("connected to the detector");
        }
        Event::InReach(true) => {
            counters.is_connected.store(true, Relaxed);
            tracing::info!("the detector answers again");
        }
        Event::InReach(false) => {
            counters.is_connected.store(false, Relaxed);
            tracing::warn!("lost the detector: it is off, or the network is cut");
        }
        Event::Broken(why) => {
            // A detector that has restarted uses its numbers again.
            tracker.note_break();
            if counters.is_connected.swap(false, Relaxed) {
                tracing::warn!("lost the detector, and will connect again: {why}");
            }
            if why.kind() == ErrorKind::InvalidData {
                *violations += 1;
                if violations.is_power_of_two() {
                    tracing::error!(
                        violations,
                        "cannot read the detector: {why}; connecting again"
                    );
                }
            }
        }
        Event::CutShort => {
            counters.count_loss(&counters.dropped);
            tracing::error!("the connection ended in the middle of a message, which is lost");
        }
        Event::LeftInMidStream => tracing::warn!(
            "left in mid-stream, so the detector drops what it had queued for this receiver"
        ),
    }
}
