//! Refusing a folder that lies beneath a missing mount.

use chunkcast_archive::Error::{Damaged, Missing};
use chunkcast_archive::{Archive, OWN_FOLDER, Presence, Store};
use chunkcast_client::{Client, RunStage};

use crate::Error;
use crate::archiving::archives_within;

/// A folder with no mark is new, or an earlier release's, or not the one that is meant. The archives
/// that the log has recorded there tell which.
pub async fn check(client: &Client, store: &Store) -> Result<(), Error> {
    let refusal = |why| Error::Unmounted { why, mark: store.place().name_of(OWN_FOLDER) };
    match store.presence().await? {
        Presence::Prepared => return Ok(()),
        Presence::Unmounted(point) => {
            return Err(refusal(format!("{} looks like a bare mount point", point.display())));
        }
        Presence::Unprepared | Presence::Absent => {}
    }
    let (place, mut missed, mut after) = (store.place().to_string(), None, None);
    loop {
        let page = client.runs(None, after).await?;
        for outer in page.runs {
            let mut recorded = archives_within(client, &outer.run).await?;
            if outer.stage >= RunStage::Archived {
                let own = client.run_state(outer.run).await?.archive;
                recorded.extend(own.map(|it| (outer.stage, it)));
            }
            for (_, it) in recorded.into_iter().filter(|(_, it)| it.place == place) {
                let found = match Archive::open(store.clone(), &it.run, it.manifest).await {
                    Err(Missing(_)) => Archive::find_latest(store, &it.run).await.1.map(drop),
                    opened => opened.map(drop),
                };
                match found {
                    Err(Missing(_)) => missed = Some(it.run),
                    Ok(()) | Err(Damaged(_)) => return Ok(()),
                    Err(error) => return Err(error.into()),
                }
            }
        }
        after = page.next;
        if after.is_none() {
            let why = missed.map(|run| format!("{place} lacks the archive of {run}"));
            return why.map_or(Ok(()), |why| Err(refusal(why)));
        }
    }
}
