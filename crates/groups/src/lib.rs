//! Groups of followers: workers that share the chunks of a run, or the frames of a series.
//!
//! Each goes to one worker, who acknowledges it. What a worker has not acknowledged when it leaves or
//! falls silent goes to another. The log keeps the progress, so a reader's key is enough.
//!
//! Calls must run in a Tokio runtime that has a timer.
//!
//! ```no_run
//! use chunkcast_groups::{Item, Options, Worker};
//!
//! # async fn example(client: chunkcast_client::Client) -> Result<(), chunkcast_groups::Error> {
//! let mut worker = Worker::join(&client, &"run42".parse()?, "spots", Options::default()).await?;
//! while let Some(delivery) = worker.next(None).await? {
//!     if let Item::Frame(frame) = &delivery.item {
//!         println!("{}", frame.number);
//!     }
//!     worker.acks().ack([delivery.ticket]);
//! }
//! worker.acks().close().await?;
//! # Ok(()) }
//! ```

mod callers;
mod feed;
pub mod member;
mod pace;
mod reading;
mod session;
mod worker;

use chunkcast_client::{Client, Error as ClusterError, Run};
use chunkcast_wire::{GroupReply, GroupRequest};

pub use chunkcast_series::Error;
pub use chunkcast_wire::{GroupName, GroupProgress, GroupSummary};

pub use self::reading::Item;
pub use self::session::Acks;
pub use self::worker::{Delivery, Options, Worker};

/// The groups of a run and of those within it, or all. A limited key gets those that it may see.
pub async fn list(client: &Client, within: Option<&Run>) -> Result<Vec<GroupSummary>, Error> {
    let own = client.grant().map(|it| it.prefixes_within(within.map_or("", Run::prefix)));
    let Some(own) = own.filter(|it| !it.is_empty()) else {
        return list_pages(client, within).await;
    };
    let mut all = Vec::new();
    for run in own {
        all.extend(list_pages(client, Some(run)).await?);
    }
    Ok(all)
}

async fn list_pages(client: &Client, within: Option<&Run>) -> Result<Vec<GroupSummary>, Error> {
    let mut all = Vec::<GroupSummary>::new();
    loop {
        let after = all.last().map(|it| it.group.clone());
        let request = GroupRequest::List { within: within.cloned(), after };
        let GroupReply::Groups { groups, more } = client.ask_about_group(request).await? else {
            return Err(ClusterError::Unavailable.into());
        };
        all.extend(groups);
        if !more {
            return Ok(all);
        }
    }
}

/// Drops a group's progress. Its next worker starts over, and so do any that still run.
pub async fn forget(client: &Client, run: &Run, name: &str) -> Result<(), Error> {
    let mut groups = list(client, Some(run)).await?;
    groups.retain(|it| it.group.run == *run && it.group.name == name);
    if groups.is_empty() {
        return Err(Error::NotFound(format!("{run} has no group {name}")));
    }
    for GroupSummary { group, born, .. } in groups {
        client.ask_about_group(GroupRequest::Forget(group, born)).await?;
    }
    Ok(())
}
