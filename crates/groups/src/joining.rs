//! What a worker finds out before its first turn.

use chunkcast_client::{Client, Commit, Cursor, Error as ClusterError};
use chunkcast_wire::{FeedPosition, Founding, GroupName, GroupReply, positions_of};

use crate::Error;
use crate::member::Member;

/// Where a group of new commits begins, if `recover` may have lost one of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DoubtfulStart {
    /// No one can tell which of the chunks that it adopted had been dealt.
    BeforeAdoptedChunks,
    /// It adopted none, and the lost group would have been dealt those that came since.
    AfterLaterChunks,
}

impl DoubtfulStart {
    pub fn warning(self) -> &'static str {
        match self {
            Self::BeforeAdoptedChunks => {
                "`recover` may have lost a group of this name, so earlier chunks are dealt too"
            }
            Self::AfterLaterChunks => {
                "this group is new, and passes over chunks that came after `recover`; if one of this name \
                 was there before that, forget the group and join it from the run's start"
            }
        }
    }
}

pub(crate) async fn prepare(
    client: &Client,
    group: &GroupName,
    only_new: bool,
    member: &mut Member,
) -> Result<Option<DoubtfulStart>, Error> {
    let successor = client.founding().filter(|it| only_new && it.recoveries > 0);
    let is_it = |other: &GroupName| (&other.run, &other.name) == (&group.run, &group.name);
    let mut first = None;
    if successor.is_some()
        && !crate::list(client, Some(&group.run)).await?.iter().any(|it| is_it(&it.group))
    {
        first = first_commit_in_a_successor(client, group).await.inspect_err(|_| {
            tracing::warn!(
                "`recover` may have lost a group of this name, so it must be dealt the run's earlier \
                 chunks too, evicted or not; to do without them, name a run that began after the recovery"
            )
        })?;
    }
    let GroupReply::Outlook { expel_through, silences, newest_inherited } =
        client.ask_about_group(member.outlook()).await?
    else {
        return Err(ClusterError::Unavailable.into());
    };
    let inherited = newest_inherited.max(successor.map(Founding::first_cursor));
    let latest_start = first.filter(|&(cursor, _)| Some(cursor) <= inherited).map(|it| it.1);
    member.prepare(expel_through, silences, latest_start);
    Ok(first.map(|_| match latest_start {
        Some(_) => DoubtfulStart::BeforeAdoptedChunks,
        None => DoubtfulStart::AfterLaterChunks,
    }))
}

/// Its cursor and position. The run's earlier commits come from a table, so any lost group is younger.
async fn first_commit_in_a_successor(
    client: &Client,
    group: &GroupName,
) -> Result<Option<(u64, FeedPosition)>, Error> {
    let mut follower = client.follow(group.run.prefix(), Cursor::Oldest).with_lost_runs_first();
    while !follower.is_caught_up() {
        for Commit { cursor, .. } in follower.next_batch().await? {
            if cursor == 0 {
                return Ok(Some((0, 0)));
            } else if !Commit::is_unordered_cursor(cursor) && Founding::cursor_base_of(cursor) > 0 {
                return Ok(Some((cursor, positions_of(cursor).start)));
            }
        }
    }
    Ok(None)
}
