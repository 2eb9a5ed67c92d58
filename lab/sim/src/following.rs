//! Readers that follow the log's commits through every fault, and the check of what they saw.
//!
//! A follower keeps its cursor when its process dies, as a real one would in a file.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chunkcast_check as check;
use chunkcast_client::Error;
use chunkcast_client::core::{Answer, Call};
use chunkcast_wire::{ChunkId, Commit, Cursor, FollowPage, Reply, Request};
use chunkcast_workload::{Host, READ_TIMEOUT};

use crate::world::World;

const ASK_EVERY: Duration = Duration::from_millis(100);
const CATCH_UP_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Follower {
    /// The token of its open request.
    pub token: Option<u64>,
    cursor: u64,
    /// Each ID that it was given, with the cursor after it.
    seen: BTreeMap<ChunkId, u64>,
}

impl World {
    /// Has each follower ask for more, unless it is doing so already.
    pub fn keep_following(&mut self) {
        for host in self.followers() {
            let client = self.client(host);
            if client.pid.is_none() || client.paused || client.follower.token.is_some() {
                continue;
            }
            let from = Cursor::At(client.follower.cursor);
            let request = Request::Follow { prefix: String::new(), from, after: None };
            let call = Call::AskVoterLater(ASK_EVERY, request);
            self.client(host).follower.token =
                Some(self.start_inspection(host, call, READ_TIMEOUT));
        }
    }

    fn followers(&self) -> impl Iterator<Item = Host> + use<> {
        let count = if self.hazards.followers { self.workload.readers.count } else { 0 };
        (0..count).map(Host::Reader)
    }

    pub fn on_followed(&mut self, host: Host, result: Result<Answer, Error>) {
        let follower = &mut self.client(host).follower;
        follower.token = None;
        let outcome = match result {
            Ok(Answer::Reply(Reply::Followed(page))) => follower.take(page),
            Err(error) if error.is_transient() => Ok(()),
            other => Err(format!("is told {other:?}")),
        };
        match outcome {
            Ok(()) => self.keep_following(),
            Err(why) => self.complain(&format!("{host}'s follower"), why),
        }
    }

    /// Each follower must have seen every chunk that was promised and not retired, nothing that
    /// nobody wrote, and each at the same place in the order as the others.
    pub fn check_followers(&mut self) {
        let ops = &self.history.ops;
        let ids_of = |wanted: fn(&check::Call) -> bool| -> BTreeSet<String> {
            ops.iter().filter(|op| wanted(&op.call)).map(|op| op.id.clone()).collect()
        };
        let written = ids_of(|call| matches!(call, check::Call::Put(_)));
        let retired = ids_of(|call| *call == check::Call::Retire);
        let promised =
            self.history.promised_ids().into_iter().filter(|id| check::frame_of(id).is_none());
        let kept = promised.filter(|id| !retired.iter().any(|run| id.starts_with(run)));
        let kept: Vec<ChunkId> = kept.filter_map(|id| ChunkId::new(id).ok()).collect();
        let mut order = BTreeMap::new();
        for host in self.followers() {
            let missing = |world: &mut World| {
                let seen = &world.client(host).follower.seen;
                kept.iter().find(|&id| !seen.contains_key(id))
            };
            self.run_until(ASK_EVERY, CATCH_UP_WITHIN, |world| missing(world).is_none());
            let mut wrongs = Vec::from_iter(missing(self).map(|id| format!("never saw {id}")));
            for (id, &cursor) in &self.client(host).follower.seen {
                if !written.contains(id.as_str()) && !check::holds_series(id.as_str()) {
                    wrongs.push(format!("saw {id}, which nobody wrote"));
                } else if *order.entry(id.clone()).or_insert(cursor) != cursor {
                    wrongs.push(format!("saw {id} at {cursor}, and another follower elsewhere"));
                }
            }
            if let Some(why) = wrongs.into_iter().next() {
                self.complain(&format!("{host}'s follower"), why);
            }
        }
    }
}

impl Follower {
    fn take(&mut self, page: FollowPage) -> Result<(), String> {
        let FollowPage { from, commits, next, after: None, may_repeat: false, .. } = page else {
            return Err(format!("was told that the place of {} is lost", self.cursor));
        };
        if from != self.cursor {
            return Err(format!("asked from {}, and was answered from {from}", self.cursor));
        }
        for Commit { id, cursor } in commits {
            if cursor <= self.cursor || self.seen.insert(id.clone(), cursor).is_some() {
                return Err(format!("was given {id} at {cursor}, twice or out of order"));
            }
            self.cursor = cursor;
        }
        if next < self.cursor {
            return Err(format!("was sent back from {} to {next}", self.cursor));
        }
        self.cursor = next;
        Ok(())
    }
}
