//! Refusing a folder that lies beneath a missing mount.
//!
//! The log records the mount point of each archive, and no archive is made beneath one on which nothing
//! is mounted. Earlier releases recorded none, so their archives are looked for instead.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use chunkcast_archive::Error::{Damaged, Missing};
use chunkcast_archive::{Archive, OWN_FOLDER, Place, Presence, Site, Store};
use chunkcast_client::{Archived, Client, Wait};

use crate::Error;
use crate::catalogue::for_each_archive;

pub async fn check(client: &Client, store: &Store, site: &Site) -> Result<(), Error> {
    let presence = store.presence().await?;
    if let Presence::Unmounted(point) = presence {
        return Err(refusal(store, format!("{} looks like a bare mount point", point.display())));
    }
    let is_marked = presence == Presence::Prepared;
    let mut missing =
        BTreeMap::from_iter(site.missing_mount.clone().map(|point| (point, BTreeSet::new())));
    // A mark vouches for its own file system, and another may belong within the place.
    let is_missing =
        |point: &Path| site.folder.starts_with(point) && !site.mount.starts_with(point);
    missing.extend(client.archives_by_mount().await?.into_iter().filter(|it| is_missing(&it.0)));
    for (point, mut places) in missing {
        let vouching = if site.root.starts_with(&point) { &site.root } else { &point };
        places.extend([vouching.clone(), point.clone()]);
        if !has_a_mark(client, &point, places).await? {
            let why = format!("nothing is mounted on {}", point.display());
            let mark = vouching.join(OWN_FOLDER).display().to_string();
            return Err(Error::Unmounted { why, mark });
        }
    }
    if is_marked { Ok(()) } else { look_for_archives(client, store).await }
}

fn refusal(store: &Store, why: String) -> Error {
    Error::Unmounted { why, mark: store.place().name_of(OWN_FOLDER) }
}

/// Whether any of these places lies at or beneath `point`, and is marked. Then the files are there, as
/// on the machine that exports them, or an operator has said that the mount is gone.
async fn has_a_mark(
    client: &Client,
    point: &Path,
    places: BTreeSet<PathBuf>,
) -> Result<bool, Error> {
    for place in places {
        let store = Store::open(Place::Folder(place), client.timeout())?;
        if matches!(store.resolved_place().await, Ok(Place::Folder(it)) if it.starts_with(point))
            && store.presence().await? == Presence::Prepared
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A folder with no mark is new, or an earlier release's, or not the one that is meant. The archives
/// that the log has recorded there, and beside it, tell which.
async fn look_for_archives(client: &Client, store: &Store) -> Result<(), Error> {
    // Many places may lie on one mount that hangs, and each would cost a timeout.
    let mut one_hangs = false;
    for (name, recorded) in archives_by_place(client, store.place()).await? {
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
                let why = format!("{name} lacks the archive of {}", recorded[0].run);
                return Err(refusal(store, why));
            }
            Err(error) if place == *store.place() => return Err(error),
            // Another place that hangs or fails is not a bare folder.
            Ok(true) | Err(_) => {}
        }
    }
    Ok(())
}

/// Each at its first place, and at `own` if that is another of its places, whose mount the log may lack.
async fn archives_by_place(
    client: &Client,
    own: &Place,
) -> Result<BTreeMap<String, Vec<Archived>>, Error> {
    let (mut places, mut newest) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for_each_archive(client, |it| _ = newest.insert(it.run.clone(), it.clone())).await?;
    for (run, ordered) in newest {
        let in_force = match client.run_state(run.clone()).await {
            Err(chunkcast_client::Error::Waiting(Wait::Doubt)) => Some(ordered),
            state => state?.archive.filter(|it| it.run == run),
        };
        if let Some(archive) = in_force {
            for other in archive.at_each_place().skip(1).filter(|it| it.place == own.to_string()) {
                places.entry(other.place.clone()).or_default().push(other);
            }
            places.entry(archive.place.clone()).or_default().push(archive);
        }
    }
    Ok(places)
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
