//! Cursors for the chunks of evicted runs that come before every commit.
//!
//! Such a cursor is a hash of all the IDs that were given up to it. A follower that resumes passes over IDs
//! only if they have that hash, so it skips none that has come to lie among them since.

use chunkcast_wire::Commit;

#[derive(Default)]
pub(super) struct Trail {
    last: u64,
    /// The cursor after which the follower resumes, until that has come by.
    sought: Option<u64>,
}

impl Trail {
    pub fn new(sought: Option<u64>) -> Trail {
        Trail { last: 0, sought }
    }

    /// Gives the next chunks their cursors, and drops those up to the one that is sought.
    pub fn extend(&mut self, commits: &mut Vec<Commit>) {
        commits.retain_mut(|commit| {
            let trail = [&self.last.to_le_bytes(), commit.id.as_str().as_bytes()].concat();
            self.last = Commit::unordered_cursor(&trail);
            commit.cursor = self.last;
            let is_new = self.sought.is_none();
            self.sought.take_if(|it| *it == self.last);
            is_new
        });
    }

    /// At the end of the runs, this means that they must all be given anew.
    pub fn is_seeking(&self) -> bool {
        self.sought.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn given(sought: Option<u64>, ids: &[&str]) -> Option<Vec<Commit>> {
        let mut commits =
            Vec::from_iter(ids.iter().map(|id| Commit::unordered(id.parse().unwrap())));
        let mut trail = Trail::new(sought);
        trail.extend(&mut commits);
        (!trail.is_seeking()).then_some(commits)
    }

    #[test]
    fn a_cursor_counts_only_after_the_very_same_chunks() {
        let all = given(None, &["b", "d", "e"]).unwrap();
        let cursor = Some(all[1].cursor);
        assert_eq!(given(cursor, &["b", "d", "e"]).unwrap(), all[2..]);
        for changed in [&["a", "b", "d"][..], &["b", "c", "d"], &["c", "d"], &["d"]] {
            assert_eq!(given(cursor, changed), None);
        }
    }
}
