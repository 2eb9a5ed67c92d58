//! The part of `status` that says whether every copy has a receipt, with which a lone server can serve it.

use std::time::Duration;

use chunkcast_admin::names;
use chunkcast_admin::status::health;
use chunkcast_client::{Client, ClusterStatus, ServerId};
use chunkcast_net::ClusterFile;
use chunkcast_wire::ServerStatus;
use serde_json::json;
use tokio::task::JoinSet;

use crate::connection::run_tasks;

/// So many servers are asked at once, and no further ones after one of them has said no.
const MAX_STREAMS: usize = 32;
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

pub enum Receipts {
    /// This key or cluster file shows that every copy has one, so no server is asked.
    Demanded,
    /// A copy that the log still counts may be on a disk that is away.
    Unknown,
    /// These servers, and perhaps others, may have copies with none.
    Awaited(Vec<ServerId>),
    /// Every copy has one, and this value of `receipts` in the cluster file says so.
    Complete(String),
}

impl Receipts {
    pub fn ask(client: &Client, file: &ClusterFile, status: &ClusterStatus) -> Receipts {
        let Some(stamp) = client.missing_receipts_stamp(file) else { return Receipts::Demanded };
        if !matches!(
            health(status, &Default::default()),
            "healthy" | "degraded" | "archive-damaged" | "unexplained-copies"
        ) {
            return Receipts::Unknown;
        }
        // No chunk is short or left to move, so the others hold nothing that the log counts.
        let holders = Vec::from_iter(status.servers.iter().filter(|it| it.member.takes_writes()));
        let awaited = |some: &[&ServerStatus]| {
            let ask = |it: &&ServerStatus| {
                let (client, voters) = (client.with_timeout(ANSWER_WITHIN), file.voters.clone());
                let (server, up) = (it.member.location.server, it.up);
                async move { (server, up && client.has_receipts(server, &voters).await == Ok(true)) }
            };
            let answers =
                run_tasks(async { JoinSet::from_iter(some.iter().map(ask)).join_all().await });
            let mut awaited = Vec::from_iter(answers.iter().filter(|it| !it.1).map(|it| it.0));
            awaited.sort();
            (!awaited.is_empty()).then_some(awaited)
        };
        holders
            .chunks(MAX_STREAMS)
            .find_map(awaited)
            .map_or(Receipts::Complete(stamp), Receipts::Awaited)
    }

    pub fn line(&self) -> String {
        let next = match self {
            Receipts::Demanded | Receipts::Complete(_) => return String::new(),
            Receipts::Unknown => "Ask again when the cluster is healthy".into(),
            Receipts::Awaited(servers) => format!(
                "Still to earn them for older copies: at least {}. They need room on their disks, and \
                 `voters` as in this cluster file",
                names(servers)
            ),
        };
        format!("A minority cannot read a copy with no receipt from one holder alone. {next}\n")
    }

    pub fn to_json(&self) -> serde_json::Value {
        match self {
            Receipts::Demanded => json!({ "state": "demanded" }),
            Receipts::Unknown => json!({ "state": "unknown" }),
            Receipts::Awaited(servers) => {
                let servers = Vec::from_iter(servers.iter().map(ToString::to_string));
                json!({ "state": "awaited", "servers": servers })
            }
            Receipts::Complete(stamp) => json!({ "state": "complete", "stamp": stamp }),
        }
    }
}
