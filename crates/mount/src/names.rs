//! The tree of names: what each name stands for, and what a folder calls its files, its folders and its
//! series' files. It does no I/O.
//!
//! A folder wins its name, and any sign of it is enough. Only "there is no such name" needs a majority.
//! A mirror deletes whatever a listing lacks or `stat` refuses, so a retired run keeps all its names.

#[cfg(test)]
mod tests;

use chunkcast_client::{ErrorKind, Wait};

use crate::error::{Error, Result};

/// No ID has a tab. So these marks make a name that nothing else has, for a file or a folder whose own
/// name no path can hold, and for a file whose name is a folder's.
const FILE_MARK: &str = "\t";
const FOLDER_MARK: &str = "\t\t";
pub const FRAMES_SUFFIX: &str = ".h5";
pub const MASTER_SUFFIX: &str = ".nxs";

/// What a name in a path may stand for.
#[derive(Debug, PartialEq, Eq)]
pub enum Meaning<'a> {
    File(&'a str),
    Folder(&'a str),
    /// A folder, or else a file, or else one of a series' files.
    Any(&'a str),
}

fn is_unfit(name: &str) -> bool {
    matches!(name, "" | "." | "..")
}

pub fn meaning(name: &str) -> Meaning<'_> {
    match (name.strip_suffix(FOLDER_MARK), name.strip_suffix(FILE_MARK)) {
        (Some(folder), _) => Meaning::Folder(folder),
        (None, Some(file)) => Meaning::File(file),
        _ => Meaning::Any(name),
    }
}

/// What the cluster says about a name. `Ok(None)` is a majority's word that there is no such thing.
pub type Answer<T> = Result<Option<T>>;

#[derive(Debug, PartialEq, Eq)]
pub enum Stored<F> {
    Folder,
    File(F),
}

/// Decides a name from the answers for a file, which says whether a majority has confirmed it, and for a
/// folder. A name `is_in_a_run` unless it is at the top. A transient error means that it is undecided.
pub fn stored<F>(
    file: Answer<(F, bool)>,
    folder: Answer<()>,
    is_in_a_run: bool,
) -> Answer<Stored<F>> {
    let is_retired = |it: &Error| it.kind == ErrorKind::Retired;
    match (file, folder) {
        // Every name within a retired run is retired, so none tells of a folder.
        (Err(error), _) if is_retired(&error) && is_in_a_run => Err(error),
        (_, Ok(Some(()))) => Ok(Some(Stored::Folder)),
        (Err(error), Err(folder)) if error.is_transient() && is_retired(&folder) => {
            match error.wait {
                Some(Wait::Doubt | Wait::Archive) => Ok(Some(Stored::Folder)),
                _ => Err(error),
            }
        }
        (_, Err(folder)) if is_retired(&folder) => Ok(Some(Stored::Folder)),
        // The majority that knows the file can soon tell of the folder too.
        (Ok(Some((_, true))), Err(folder))
            if folder.is_transient() && !folder.is_beyond_the_voters() =>
        {
            Err(folder)
        }
        (Ok(Some((file, _))), _) => Ok(Some(Stored::File(file))),
        (Ok(None), folder) => folder.map(|_| None),
        (Err(_), Err(folder)) if folder.is_transient() => Err(folder),
        (Err(error), _) => Err(error),
    }
}

/// Whether a series may give this name to one of its files, after [`stored`] has said this of it.
pub fn is_free<F>(stored: &Answer<F>) -> bool {
    match stored {
        Ok(found) => found.is_none(),
        // A key that is limited to the run may not ask about the name beside it. In a minority or in
        // doubt, all who can be asked have been.
        Err(error) => {
            matches!(error.kind, ErrorKind::Denied | ErrorKind::NoMajority)
                || error.wait == Some(Wait::Doubt)
        }
    }
}

/// Which kind of series a run is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Packed,
    Detector,
}

/// Which of a series' files a listing has beside a folder.
#[derive(Debug, PartialEq, Eq)]
pub enum Beside {
    Nothing,
    FilesOf(Kind),
    /// Nothing can tell whether it is a series, for this reason. A mirror may have its files.
    Unreadable(Error),
}

/// An error fails the listing.
pub fn beside(series: Answer<Kind>) -> Result<Beside> {
    match series {
        Ok(Some(kind)) => Ok(Beside::FilesOf(kind)),
        Ok(None) | Err(Error { kind: ErrorKind::Denied, .. }) => Ok(Beside::Nothing),
        Err(error) if error.kind == ErrorKind::Retired || error.wait == Some(Wait::Archive) => {
            Ok(Beside::Unreadable(error))
        }
        Err(error) => Err(error),
    }
}

/// Whether a file is of a Zarr array, as far as its ID tells.
pub fn is_of_zarr(id: &str) -> bool {
    let metadata = ["zarr.json", ".zarray", ".zgroup", ".zmetadata"];
    id.contains(".zarr/") || id.rsplit('/').next().is_some_and(|name| metadata.contains(&name))
}

/// Whether a folder of this file's name would come after `last` in a listing.
pub fn may_have_later_folder(file: &str, last: &str) -> bool {
    last.strip_prefix(file).is_some_and(|rest| rest < "/")
}

/// The names that a folder gives to one of its folders, and to that one's files if it is a series.
#[derive(Debug, PartialEq, Eq)]
pub struct FolderNames {
    pub own: String,
    pub frames: Option<String>,
    /// A master links to the frames by their name, so it has no name unless they have.
    pub master: Option<String>,
}

/// Names the entries of one folder, which must come in the order of their IDs.
///
/// Whatever takes a name from the folder `a/` sorts before it, and all in between start with `a`. So it
/// remembers only names whose stems the newest entry starts with, however many the folder has.
#[derive(Clone, Default)]
pub struct Namer {
    /// Each name with the length of a stem, and whether a file shows under it.
    taken: Vec<(String, usize, bool)>,
}

impl Namer {
    pub fn file(&mut self, name: &str, has_folder: bool) -> String {
        self.take(name, !has_folder);
        if has_folder || is_unfit(name) { format!("{name}{FILE_MARK}") } else { name.into() }
    }

    /// A folder that is newer than the page with its file gets the mark for this once.
    pub fn folder(&mut self, name: &str) -> FolderNames {
        let is_a_file = self.taken.iter().any(|(it, _, is_file)| it == name && *is_file);
        let free = |suffix| {
            Some(format!("{name}{suffix}")).filter(|it| self.taken.iter().all(|t| t.0 != *it))
        };
        let frames = free(FRAMES_SUFFIX);
        let master = free(MASTER_SUFFIX).filter(|_| frames.is_some());
        self.take(name, false);
        let mark = if is_a_file || is_unfit(name) { FOLDER_MARK } else { "" };
        FolderNames { own: format!("{name}{mark}"), frames, master }
    }

    fn take(&mut self, name: &str, is_file: bool) {
        self.taken.retain(|(it, stem, _)| name.starts_with(&it[..*stem]));
        let stem = name.strip_suffix(FRAMES_SUFFIX).or(name.strip_suffix(MASTER_SUFFIX));
        self.taken.push((name.into(), stem.unwrap_or(name).len(), is_file));
    }
}
