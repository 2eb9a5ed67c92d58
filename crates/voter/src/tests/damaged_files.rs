//! Each file of a real folder is deleted, cut short or flipped, under a running voter or a stopped one.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use chunkcast_disk::RealDisk;
use tempfile::TempDir;

use super::cluster::{CLUSTER, location};
use super::*;
use crate::*;

const ME: ServerId = ServerId(0);

#[derive(Clone, Copy, Debug)]
enum Harm {
    Delete,
    Cut,
    Flip,
}

impl Harm {
    fn apply(self, path: &Path) -> io::Result<()> {
        let file = fs::File::options().write(true).open(path)?;
        match (self, fs::read(path)?.first()) {
            (Harm::Delete, _) => fs::remove_file(path),
            (Harm::Cut, _) | (Harm::Flip, None) => file.set_len(0),
            (Harm::Flip, Some(byte)) => file.write_all_at(&[byte ^ 1], 0),
        }
    }

    /// Returns the file, or nothing if the folder has too few. Until a voter is dropped, its
    /// table's compactor can remove a file that was just listed.
    fn apply_to_file(self, folder: &TempDir, number: usize) -> Option<PathBuf> {
        loop {
            let file = files_under(folder.path()).into_iter().nth(number)?;
            match self.apply(&file) {
                Ok(()) => return Some(file),
                Err(error) => assert_eq!(error.kind(), io::ErrorKind::NotFound, "{file:?}"),
            }
        }
    }
}

/// The only voter of its log.
struct LoneVoter {
    core: VoterCore,
    disk: VoterDisk,
    now: Time,
    has_failed: bool,
}

impl LoneVoter {
    fn found() -> (TempDir, LoneVoter) {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let (multicast, servers) = (location(0).addr, vec![location(0)]);
        let genesis = Genesis { cluster: CLUSTER, multicast, servers, voters: vec![ME] };
        let disk = RealDisk::open(&folder).unwrap();
        found(&disk, &genesis, SeatId(1)).unwrap();
        let holders = [0, 1, 2].map(|n| Holder { server: ServerId(n), incarnation: 1 });
        let record = |n| Record::new(chunk(n), Placement { generation: 1, holders });
        inherit(&disk, (0..100).map(record)).unwrap();
        drop(disk);
        let voter = LoneVoter::open(&folder).unwrap();
        (folder, voter)
    }

    fn open(folder: &TempDir) -> Result<LoneVoter, OpenError> {
        let config = VoterConfig {
            seats: None,
            cluster: CLUSTER,
            me: ME,
            listen: location(0).voter_addr(),
            verifier: SimulatedAdmin.verifier(CLUSTER),
            signer: Arc::new(SimulatedKey(CLUSTER, Role::Server(ME))),
            configured: ClusterMap::seed(location(0).addr, &[location(0)], &[ME]),
            seed: 1,
            repair_after: history::HOUR,
            copysets: false,
            trust_disk: false,
            note: None,
        };
        let (core, disk) = VoterCore::open(Arc::new(RealDisk::open(folder)?), config, Time::ZERO)?;
        let mut voter = LoneVoter { core, disk, now: Time::ZERO, has_failed: false };
        voter.run(Out::default());
        Ok(voter)
    }

    /// Runs for two seconds, and returns the last reply.
    fn run(&mut self, mut out: Out) -> Option<Reply> {
        for _ in 0..200 {
            self.now += SECOND / 100;
            self.core.poll(self.now, &mut out);
            for effect in std::mem::take(&mut out.effects) {
                match effect {
                    VoterEffect::Work(work) => self.core.on_input(
                        self.now,
                        VoterInput::Worked(self.disk.run(work)),
                        &mut out,
                    ),
                    VoterEffect::Space { .. } => {}
                    VoterEffect::Failed(_) | VoterEffect::Unseated => self.has_failed = true,
                }
            }
        }
        out.net.stream_ops.into_iter().rev().find_map(|(_, op)| match op {
            StreamOp::Send(Message::Reply { reply, .. }) => Some(reply),
            _ => None,
        })
    }

    fn ask(&mut self, request: Request) -> Option<Reply> {
        let (stream, mut out) = (StreamId::Accepted(self.now.0), Out::default());
        let request = StreamEvent::Message(Message::Request { number: 0, request });
        for event in [StreamEvent::up_with_usual_key(Role::Admin), request] {
            self.core.on_stream(self.now, stream, event, &mut out);
        }
        self.run(out)
    }

    fn passes_for_sound(&mut self) -> bool {
        let status = self.ask(Request::Status);
        matches!(status, Some(Reply::Status(it)) if it.absent_voters.is_empty()) && !self.has_failed
    }

    fn passes_a_scrub(&mut self) -> bool {
        let reply = self.ask(Request::Scrub);
        assert!(reply == Some(Reply::Done) || self.has_failed, "{reply:?}");
        self.passes_for_sound()
    }

    fn has_every_record(&self) -> bool {
        (0..100).all(|n| matches!(self.core.placement_of(&chunk(n).id), Ok(Some(_))))
    }
}

fn files_under(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return vec![path.into()] };
    let mut files = Vec::from_iter(entries.flat_map(|it| files_under(&it.unwrap().path())));
    files.sort();
    files
}

/// Goes through the numbers of the files, until `check` finds that there is none.
fn each_case(harms: &[Harm], check: impl Fn(&TempDir, LoneVoter, usize, Harm) -> Option<()>) {
    for &harm in harms {
        for number in 0.. {
            let (folder, mut voter) = LoneVoter::found();
            assert!(voter.passes_a_scrub() && voter.has_every_record());
            if check(&folder, voter, number, harm).is_none() {
                assert!(number >= 6, "only {number} files");
                break;
            }
        }
    }
}

fn starts_whole(folder: &TempDir) -> bool {
    LoneVoter::open(folder).is_ok_and(|mut it| it.passes_a_scrub() && it.has_every_record())
}

#[test]
fn after_a_voters_scrub_either_the_damage_is_known_or_a_restart_reads_everything() {
    each_case(&[Harm::Delete, Harm::Cut, Harm::Flip], |folder, mut voter, number, harm| {
        let file = harm.apply_to_file(folder, number)?;
        // A file that is still being written is not yet one that a scrub reads.
        voter.core.table().settle();
        let is_known = !voter.passes_a_scrub();
        drop(voter);
        assert!(is_known || starts_whole(folder), "{file:?} {harm:?}");
        Some(())
    });
}

#[test]
fn a_voter_misses_a_file_without_a_scrub() {
    each_case(&[Harm::Delete, Harm::Cut], |folder, mut voter, number, harm| {
        let file = harm.apply_to_file(folder, number)?;
        voter.core.table().settle();
        voter.run(Out::default());
        let is_known = !voter.passes_for_sound();
        drop(voter);
        assert!(is_known || starts_whole(folder), "{file:?} {harm:?}");
        Some(())
    });
}

/// After any other error its server would stay silent, and the others would wait for it after a power cut.
#[test]
fn a_voter_that_starts_on_a_damaged_folder_says_so_or_has_everything() {
    each_case(&[Harm::Delete, Harm::Cut, Harm::Flip], |folder, voter, number, harm| {
        drop(voter);
        let file = harm.apply_to_file(folder, number)?;
        let is_right = match LoneVoter::open(folder) {
            Ok(mut voter) => !voter.passes_a_scrub() || voter.has_every_record(),
            Err(OpenError::Io(error)) => is_damage(&error),
            Err(error) => matches!(error, OpenError::Damaged(_) | OpenError::NoSeat),
        };
        assert!(is_right, "{file:?} {harm:?}");
        Some(())
    });
}
