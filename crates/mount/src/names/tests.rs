use chunkcast_client::Error as ClusterError;

use super::*;

/// The state of the run `visit/scan`.
#[derive(Clone, Copy, Debug)]
enum State {
    Live,
    Evicted,
    EvictedWithoutArchive,
    Retired,
    Unused,
}

#[derive(Clone, Copy, Debug)]
enum Voters {
    Majority,
    Minority,
    Doubt,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shown {
    Folder,
    File,
    Absent,
    Waits,
    Refused,
}

use {Shown::*, State::*, Voters::*};

fn fails<T>(error: ClusterError) -> Answer<T> {
    Err(error.into())
}

/// The answer about something that is not known to be there.
fn no<T>(voters: Voters) -> Answer<T> {
    match voters {
        Majority => Ok(None),
        Minority => fails(ClusterError::NoMajority),
        Doubt => fails(ClusterError::Waiting(Wait::Doubt)),
    }
}

/// The answer about something within the run. Only a file in the cluster is found in a minority.
fn within<T>(state: State, voters: Voters, found: Option<T>, is_file: bool) -> Answer<T> {
    match (state, voters, found) {
        (Live, Minority, Some(it)) if is_file => Ok(Some(it)),
        (_, Minority, _) | (Unused, ..) | (Live, _, None) => no(voters),
        (Retired, ..) => fails(ClusterError::Retired),
        (EvictedWithoutArchive, ..) => fails(ClusterError::Waiting(Wait::Archive)),
        (Live | Evicted, _, found) => Ok(found),
    }
}

fn run(state: State, voters: Voters) -> Answer<()> {
    let state = if let EvictedWithoutArchive = state { Evicted } else { state };
    within(state, voters, Some(()), false)
}

fn shown(file: Answer<()>, folder: Answer<()>, voters: Voters) -> Shown {
    let file = file.map(|it| it.map(|()| ((), !matches!(voters, Minority))));
    match stored(file, folder, true) {
        Ok(Some(Stored::Folder)) => Folder,
        Ok(Some(Stored::File(()))) => File,
        Ok(None) => Absent,
        Err(error) if error.is_transient() => Waits,
        Err(_) => Refused,
    }
}

#[test]
fn each_state_of_a_run_against_a_majority_a_minority_and_doubt() {
    // The run's name, that name if a file has it too, a file in the run, and a name that it never had.
    let table = [
        (Live, Majority, [Folder, Folder, File, Absent]),
        (Live, Minority, [Waits, File, File, Waits]),
        (Live, Doubt, [Folder, Folder, File, Waits]),
        (Evicted, Majority, [Folder, Folder, File, Absent]),
        (Evicted, Minority, [Waits, File, Waits, Waits]),
        (Evicted, Doubt, [Folder, Folder, File, Absent]),
        (EvictedWithoutArchive, Majority, [Folder, Folder, Waits, Waits]),
        (EvictedWithoutArchive, Minority, [Waits, File, Waits, Waits]),
        (EvictedWithoutArchive, Doubt, [Folder, Folder, Waits, Waits]),
        (Retired, Majority, [Folder, Folder, Refused, Refused]),
        (Retired, Minority, [Waits, File, Waits, Waits]),
        (Retired, Doubt, [Folder, Folder, Refused, Refused]),
        (Unused, Majority, [Absent, File, Absent, Absent]),
        (Unused, Minority, [Waits, File, Waits, Waits]),
        (Unused, Doubt, [Waits, File, Waits, Waits]),
    ];
    for (state, voters, expected) in table {
        let inner = |found| within(state, voters, found, true);
        let names = [
            (no(voters), run(state, voters)),
            (Ok(Some(())), run(state, voters)),
            (inner(Some(())), inner(None)),
            (inner(None), inner(None)),
        ];
        let names = names.map(|(file, folder)| shown(file, folder, voters));
        assert_eq!(names, expected, "{state:?} {voters:?}");
    }
}

#[test]
fn a_slow_answer_gives_no_folders_name_to_a_file_or_a_series() {
    assert_eq!(shown(Ok(Some(())), fails(ClusterError::Busy), Majority), Waits);
    assert!(!is_free::<()>(&fails(ClusterError::Unavailable)));
    assert!([Majority, Minority, Doubt].iter().all(|it| is_free::<()>(&no(*it))));
}

#[test]
fn a_limited_key_is_refused_only_once_no_folder_can_be_its_own() {
    let denied = || fails(ClusterError::Denied);
    assert_eq!(shown(denied(), Ok(Some(())), Majority), Folder);
    assert_eq!(shown(denied(), fails(ClusterError::Retired), Majority), Folder);
    assert_eq!(shown(denied(), no(Minority), Minority), Waits);
    assert_eq!(shown(denied(), denied(), Majority), Refused);
}

#[test]
fn a_listing_guesses_at_a_series_only_where_nothing_can_tell() {
    let listed = |state, voters, series| match beside(within(state, voters, series, false)) {
        Ok(Beside::Nothing) => "nothing",
        Ok(Beside::FilesOf(_)) => "files",
        Ok(Beside::Unreadable(_)) => "unreadable",
        Err(_) => "fails",
    };
    // Beside a plain run, and beside a series.
    let table = [
        (Live, Majority, ["nothing", "files"]),
        (Live, Minority, ["fails", "fails"]),
        (Live, Doubt, ["fails", "files"]),
        (Evicted, Majority, ["nothing", "files"]),
        (EvictedWithoutArchive, Majority, ["unreadable", "unreadable"]),
        (Retired, Majority, ["unreadable", "unreadable"]),
        (Retired, Minority, ["fails", "fails"]),
    ];
    for (state, voters, expected) in table {
        let found = [None, Some(Kind::Packed)].map(|it| listed(state, voters, it));
        assert_eq!(found, expected, "{state:?} {voters:?}");
    }
}

fn names(sorted: &[&str]) -> Vec<String> {
    assert!(sorted.is_sorted());
    let mut namer = Namer::default();
    let name = |entry: &&str| match entry.strip_suffix('/') {
        None => vec![namer.file(entry, sorted.contains(&&*format!("{entry}/")))],
        Some(folder) => {
            let FolderNames { own, frames, master } = namer.folder(folder);
            [Some(own), frames, master].into_iter().flatten().collect()
        }
    };
    sorted.iter().flat_map(name).collect()
}

#[test]
fn a_folder_comes_first_then_a_file_and_no_name_comes_twice() {
    let all = names(&["a", "a-1", "a.nxs", "a.z", "a/"]);
    assert_eq!(all, ["a\t", "a-1", "a.nxs", "a.z", "a", "a.h5"]);
    assert_eq!(names(&["a.h5/", "a/"]), ["a.h5", "a.h5.h5", "a.h5.nxs", "a"]);

    let mut namer = Namer::default();
    assert_eq!((&*namer.file("a", false), &*namer.folder("a").own), ("a", "a\t\t"));
    let later = ["a", "a.z", "a/", "a0", "b"].map(|last| may_have_later_folder("a", last));
    assert_eq!(later, [true, true, false, false, false]);
}

#[test]
fn a_marked_name_is_found_again() {
    assert_eq!(meaning(&Namer::default().file("a", true)), Meaning::File("a"));
    for name in ["", ".", ".."] {
        assert_eq!(meaning(&Namer::default().file(name, false)), Meaning::File(name));
        assert_eq!(meaning(&Namer::default().folder(name).own), Meaning::Folder(name));
    }
}

#[test]
fn a_large_folder_takes_no_memory() {
    let mut namer = Namer::default();
    (0..100_000).for_each(|number| drop(namer.file(&format!("{number:06}.h5"), false)));
    assert_eq!(namer.taken.len(), 1);
}
