//! The tree of names: what a folder calls its files, its folders and its series' files. It does no I/O.

/// No ID has a tab. So these marks make a name that nothing else has, for a file or a folder whose own
/// name no path can hold, and for a folder whose name is a file's.
const FILE_MARK: &str = "\t";
const FOLDER_MARK: &str = "\t\t";
pub const FRAMES_SUFFIX: &str = ".h5";
pub const MASTER_SUFFIX: &str = ".nxs";

/// What a name in a path may stand for.
#[derive(Debug, PartialEq, Eq)]
pub enum Meaning<'a> {
    File(&'a str),
    Folder(&'a str),
    /// A file, or else a folder, or else one of a series' files.
    Any(&'a str),
}

fn is_unfit(name: &str) -> bool {
    matches!(name, "" | "." | "..")
}

pub fn meaning(name: &str) -> Meaning<'_> {
    match (name.strip_suffix(FOLDER_MARK), name.strip_suffix(FILE_MARK)) {
        (Some(folder), _) => Meaning::Folder(folder),
        (None, Some(file)) if is_unfit(file) => Meaning::File(file),
        _ => Meaning::Any(name),
    }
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
    /// Each name with the length of a stem, and whether it is a file's.
    taken: Vec<(String, usize, bool)>,
}

impl Namer {
    pub fn file(&mut self, name: &str) -> String {
        self.take(name, true);
        if is_unfit(name) { format!("{name}{FILE_MARK}") } else { name.into() }
    }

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

#[cfg(test)]
mod tests {
    use super::*;

    fn shown(sorted: &[&str]) -> Vec<String> {
        assert!(sorted.is_sorted());
        let mut namer = Namer::default();
        let name = |entry: &&str| match entry.strip_suffix('/') {
            None => vec![namer.file(entry)],
            Some(folder) => {
                let FolderNames { own, frames, master } = namer.folder(folder);
                [Some(own), frames, master].into_iter().flatten().collect()
            }
        };
        sorted.iter().flat_map(name).collect()
    }

    #[test]
    fn a_stored_name_comes_first_and_no_name_comes_twice() {
        assert_eq!(shown(&["a", "a-1", "a.nxs", "a.z", "a/"])[4..], ["a\t\t", "a.h5"]);
        assert_eq!(shown(&["a.h5/", "a/"]), ["a.h5", "a.h5.h5", "a.h5.nxs", "a"]);
    }

    #[test]
    fn a_name_that_no_path_can_hold_is_marked_and_found_again() {
        for name in ["", ".", ".."] {
            assert_eq!(meaning(&Namer::default().file(name)), Meaning::File(name));
            assert_eq!(meaning(&Namer::default().folder(name).own), Meaning::Folder(name));
        }
    }

    #[test]
    fn a_large_folder_takes_no_memory() {
        let mut namer = Namer::default();
        (0..100_000).for_each(|number| drop(namer.file(&format!("{number:06}.h5"))));
        assert_eq!(namer.taken.len(), 1);
    }
}
