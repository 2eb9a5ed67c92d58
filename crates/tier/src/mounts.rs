//! Refusing a folder that lies beneath a missing mount.

use std::collections::BTreeMap;

use chunkcast_archive::Error::{Damaged, Missing};
use chunkcast_archive::{Archive, OWN_FOLDER, Place, Presence, Store};
use chunkcast_client::{Archived, Client, RunStage};

use crate::Error;
use crate::archiving::archives_within;

/// A folder with no mark is new, or an earlier release's, or not the one that is meant. The archives
/// that the log has recorded there, and beside it, tell which.
pub async fn check(client: &Client, store: &Store) -> Result<(), Error> {
    let refusal = |why| Error::Unmounted { why, mark: store.place().name_of(OWN_FOLDER) };
    match store.presence().await? {
        Presence::Prepared => return Ok(()),
        Presence::Unmounted(point) => {
            return Err(refusal(format!("{} looks like a bare mount point", point.display())));
        }
        Presence::Unprepared | Presence::Absent => {}
    }
    // Many places may lie on one mount that hangs, and each would cost a timeout.
    let mut one_hangs = false;
    for (name, recorded) in archives_by_place(client).await? {
        let place = Place::parse(&name)?;
        if !matches!(place, Place::Folder(_)) {
            continue;
        }
        let other = Store::open(place.clone(), client.timeout())?;
        let mut is_near = store.may_be_hidden_with(&place).await?;
        if !is_near && !one_hangs {
            match other.resolved_place().await {
                Ok(real) => is_near = real != place && store.may_be_hidden_with(&real).await?,
                Err(_) => one_hangs = true,
            }
        }
        if !is_near {
            continue;
        }
        match is_in_use(&other, &recorded).await {
            Ok(false) => {
                return Err(refusal(format!("{name} lacks the archive of {}", recorded[0].run)));
            }
            Err(error) if place == *store.place() => return Err(error),
            // Another place that hangs or fails is not a bare folder.
            Ok(true) | Err(_) => {}
        }
    }
    Ok(())
}

async fn archives_by_place(client: &Client) -> Result<BTreeMap<String, Vec<Archived>>, Error> {
    let (mut places, mut after) = (BTreeMap::<_, Vec<_>>::new(), None);
    loop {
        let page = client.runs(None, after).await?;
        for outer in page.runs {
            let mut recorded = archives_within(client, &outer.run).await?;
            if outer.stage >= RunStage::Archived {
                let own = client.run_state(outer.run).await?.archive;
                recorded.extend(own.map(|it| (outer.stage, it)));
            }
            for (_, archive) in recorded {
                places.entry(archive.place.clone()).or_default().push(archive);
            }
        }
        after = page.next;
        if after.is_none() {
            return Ok(places);
        }
    }
}

/// Whether it has its mark, or any of the archives that were recorded there.
async fn is_in_use(store: &Store, recorded: &[Archived]) -> Result<bool, Error> {
    if matches!(store.presence().await?, Presence::Prepared) {
        return Ok(true);
    }
    for it in recorded {
        let found = match Archive::open(store.clone(), &it.run, it.manifest).await {
            Err(Missing(_)) => Archive::find_latest(store, &it.run).await.1.map(drop),
            opened => opened.map(drop),
        };
        match found {
            Err(Missing(_)) => {}
            Ok(()) | Err(Damaged(_)) => return Ok(true),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(false)
}
