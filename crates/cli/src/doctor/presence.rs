//! Asking the servers themselves, before `status` says that the next disk may be pulled.
//!
//! The leader knows only who was heard lately, and only on the streams to the voters. It cannot know
//! of a machine that has just lost power, or of a port that is closed to writers or readers.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use chunkcast_client::{Client, ClusterStatus, ServerId};
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;

use super::{Finding, Grade, network, some_of};
use crate::connection::{Connection, run_tasks};
use crate::examiner::{Examiner, Persistence, Target};
use crate::output;

const PATIENT: Persistence = Persistence { tries: 40, wait: Duration::from_millis(50) };
const STREAM_WITHIN: Duration = Duration::from_secs(3);
/// Each takes a handshake, so `status` opens streams to no more servers, and `doctor` to no more at once.
const MAX_STREAMS: usize = 32;

/// Takes a server for down unless it answers now, in the session that the log has registered.
pub fn confirm_servers(
    connection: &Connection,
    client: &Client,
    status: &mut ClusterStatus,
) -> Result<()> {
    let mut needed =
        Vec::from_iter(status.servers.iter_mut().filter(|it| it.up && !it.member.draining));
    let places = needed.iter().map(|it| it.member.location);
    let targets =
        Vec::from_iter(places.map(|at| Target { to: at.addr, members: [at.server].into() }));
    let direct = Examiner::connect(connection, &connection.file()?)?.ask(&targets, 0, PATIENT);
    let answering = Vec::from_iter(direct.vitals.keys().copied());
    let some = Vec::from_iter(answering.choose_multiple(&mut rand::rng(), MAX_STREAMS).copied());
    let (reads, closed) = reads(client, &some);
    for server in &mut needed {
        let name = server.member.location.server;
        let session = direct.vitals.get(&name).and_then(|vitals| vitals.session);
        server.up = session == Some(server.session) && !closed.contains(&name);
    }
    let findings = [network::servers(&direct), reads];
    findings.iter().filter(|it| it.grade == Grade::Failed).for_each(output::note);
    Ok(())
}

/// Opens a stream to each server, as a reader does. Also returns those that did not answer.
pub(super) fn reads(client: &Client, servers: &[ServerId]) -> (Finding, BTreeSet<ServerId>) {
    let mut closed = BTreeSet::new();
    for some in servers.chunks(MAX_STREAMS) {
        let asks = some.iter().map(|&server| {
            let client = client.with_timeout(STREAM_WITHIN);
            async move { client.vitals(server).await.is_err().then_some(server) }
        });
        let answers = run_tasks(async { asks.collect::<JoinSet<_>>().join_all().await });
        closed.extend(answers.into_iter().flatten());
    }
    let remedy = "Let TCP pass from this machine to each server's own port.";
    let finding = match some_of(&closed) {
        None => Finding::ok("reads", format!("{} take streams from readers", servers.len())),
        Some(names) => Finding::failed("reads", format!("no stream opens to {names}"), remedy),
    };
    (finding, closed)
}
