//! A relay's counters, for Prometheus.

use std::net::TcpListener;

use chunkcast_watch::{Response, Sheet};

use super::hub::Hub;
use crate::Tally;

pub(super) fn serve(hub: &Hub, listener: TcpListener) -> ! {
    chunkcast_watch::serve(listener, |path| match path {
        "/metrics" => sheet(hub.with(|state, _| state.fabric.counters().total)).finish(),
        "/live" => Response::verdict(None),
        _ => Response::not_found("/metrics or /live"),
    })
}

fn sheet(total: Tally) -> Sheet {
    let mut sheet = Sheet::default();
    for (name, help, count) in [
        ("relay_delivered_bytes", "In datagrams, once for each receiver", total.delivered_bytes),
        ("relay_nack_packets", "NACKs, as sent", total.nack_packets),
        ("relay_repair_bytes", "Repairs, as sent", total.repair_bytes),
        ("relay_injected_drops", "Packets lost on purpose", total.injected_drops),
        ("relay_overflow_drops", "Packets that found a buffer full", total.overflow_drops),
        ("relay_oversize_drops", "Packets over the MTU", total.oversize_drops),
        ("relay_host_drops", "Packets that this machine lost", total.host_drops),
    ] {
        sheet.counter(name, help, count);
    }
    sheet
}
