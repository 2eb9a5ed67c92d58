//! Listings in which IDs that share a name up to a delimiter fold into one entry.
//!
//! A tool that mirrors a listing deletes whatever it lacks, and the mirror of a retired run is the
//! last copy. So no listing passes over a retired run. It shows as a folder, or ends the listing.

use std::collections::BTreeSet;

use chunkcast_client::{ChunkId, Client, Error, Record, Run};
use chunkcast_wire::MAX_ID_BYTES;

use crate::{Files, is_internal, resume_after};

/// Why a listing has no next entry to give.
#[derive(Debug)]
pub enum Stop {
    /// The listing has reached this retired run, which folds into no folder.
    Retired(Run),
    Failed(Error),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Failed(error)
    }
}

pub struct Listing<T> {
    pub files: Vec<T>,
    pub folders: Vec<String>,
    /// The last entry, if more follow it.
    pub resume_after: Option<String>,
}

/// A prefix, and a delimiter that may be empty.
pub type Folding<'a> = (&'a str, &'a str);

fn folder_of((prefix, delimiter): Folding, id: &str) -> Option<String> {
    let at = id.strip_prefix(prefix)?.find(delimiter).filter(|_| !delimiter.is_empty())?;
    Some(id[..prefix.len() + at + delimiter.len()].to_owned())
}

/// The first `limit` entries under the prefix that sort after `after`. All names are whole IDs.
pub async fn list_records(
    files: &Files,
    folding: Folding<'_>,
    after: &str,
    limit: usize,
) -> Result<Listing<Record>, Stop> {
    let stored = list_stored(files, folding, after, limit).await?;
    // This is asked second, so it has every run whose retirement took chunks out of the first.
    let retired = list_retired(files.client(), folding, after, limit).await?;
    let Listing { mut files, folders, resume_after } = stored;
    let mut folders = retired.folders.into_iter().chain(folders).collect::<BTreeSet<_>>();
    let mut names = folders.clone();
    names.extend(files.iter().map(|file| file.chunk.id.to_string()));

    let is_reached = |name: &&String| {
        resume_after.as_ref().is_none_or(|end| *name <= end)
            && retired.unfolded.as_ref().is_none_or(|run| name.as_str() < run.prefix())
    };
    let last = names.iter().take(limit).take_while(is_reached).last().map(String::as_str);
    if let (None, Some(run)) = (last, &retired.unfolded) {
        return Err(Stop::Retired(run.clone()));
    }
    let last = last.unwrap_or(after);
    files.retain(|file| file.chunk.id.as_str() <= last);
    folders.retain(|folder| folder.as_str() <= last);
    let is_cut = files.len() + folders.len() < names.len();
    let more = is_cut || resume_after.is_some() || retired.unfolded.is_some();
    let folders = folders.into_iter().collect();
    Ok(Listing { files, folders, resume_after: more.then(|| last.to_owned()) })
}

#[derive(Default)]
pub struct Retired {
    /// The folders that retired runs fold into, in order. There is one beyond the limit, if any.
    pub folders: Vec<String>,
    /// The first retired run that folds into none. All of `folders` sort before it.
    unfolded: Option<Run>,
}

pub async fn list_retired(
    client: &Client,
    folding: Folding<'_>,
    after: &str,
    limit: usize,
) -> Result<Retired, Error> {
    let mut retired = Retired::default();
    let mut from = Some(after[..after.floor_char_boundary(MAX_ID_BYTES)].to_owned());
    while let Some(start) = from {
        let page = client.retired_runs(folding.0, &start).await?;
        from = page.next;
        for run in page.runs {
            let Some(folder) = folder_of(folding, run.prefix()) else {
                return Ok(Retired { unfolded: Some(run), ..retired });
            };
            // A folder may hold millions, so the next page starts past it.
            from = from.map(|next| next.max(format!("{folder}{}", char::MAX)));
            if folder.as_str() > retired.folders.last().map_or(after, String::as_str) {
                retired.folders.push(folder);
            }
            if retired.folders.len() > limit {
                return Ok(retired);
            }
        }
    }
    Ok(retired)
}

async fn list_stored(
    files: &Files,
    folding @ (prefix, _): Folding<'_>,
    after: &str,
    limit: usize,
) -> Result<Listing<Record>, Error> {
    let mut listing = Listing { files: Vec::new(), folders: Vec::new(), resume_after: None };
    let mut last = after.to_owned();
    let mut cursor = ChunkId::new(&after[..after.floor_char_boundary(MAX_ID_BYTES)]).ok();
    let is_folder = |run: &Run| folder_of(folding, run.prefix()).is_some();
    loop {
        let page = files.client().list_above_folders(prefix, cursor.take(), &is_folder).await?;
        for record in page.records {
            let id = record.chunk.id.clone();
            if is_internal(&id) {
                cursor = Some(resume_after(&id));
                continue;
            }
            let folder = folder_of(folding, id.as_str());
            let name = folder.as_deref().unwrap_or(id.as_str());
            if name > last.as_str() {
                if listing.files.len() + listing.folders.len() == limit {
                    return Ok(Listing { resume_after: Some(last), ..listing });
                }
                last = name.to_owned();
                match &folder {
                    Some(folder) => listing.folders.push(folder.clone()),
                    None => listing.files.push(record),
                }
            }
            // A folder may hold millions, so the next page starts past it.
            let past = folder.and_then(|it| ChunkId::new(&format!("{it}{}", char::MAX)).ok());
            cursor = past.max(Some(id));
        }
        if !page.more {
            return Ok(listing);
        }
    }
}
