//! The chunks of a whole transfer, on their way through the disk and the log.

use chunkcast_wire::{Chunk, ChunkSet, Digest, Progress, Refusal, Stage, Verdict};

use super::keep::Ticket;

/// Sums up the stages of a transfer's chunks, so that the writer hears once of each step.
pub struct KeptChunks {
    /// The chunks' tickets are consecutive, and start with this one.
    pub first_ticket: Ticket,
    digests: Vec<Digest>,
    /// `None` while the disk has the chunk.
    stages: Vec<Option<Stage>>,
    /// How many chunks have each rank of [`ranked`].
    at_rank: [usize; 5],
    progress: Progress,
}

impl KeptChunks {
    pub fn new(first_ticket: Ticket, chunks: &[Chunk]) -> KeptChunks {
        let digests = chunks.iter().map(|chunk| chunk.digest).collect();
        let (stages, at_rank) = (vec![None; chunks.len()], [0, chunks.len(), 0, 0, 0]);
        KeptChunks { first_ticket, digests, stages, at_rank, progress: Progress::Writing }
    }

    /// For a transfer whose list of chunks makes no sense. It fails as one with wrong bytes does.
    pub fn unreadable(ticket: Ticket) -> KeptChunks {
        let progress = Progress::Failed(Refusal::Unavailable);
        KeptChunks { progress, ..KeptChunks::new(ticket, &[]) }
    }

    /// Returns the transfer's progress if this changed it.
    pub fn on_stage(&mut self, index: usize, stage: Stage) -> Option<Progress> {
        let before = self.stages.get_mut(index)?.replace(stage);
        self.at_rank[ranked(before).0] -= 1;
        self.at_rank[ranked(Some(stage)).0] += 1;
        // One failure is told at once. The other keepers' claims for that chunk wait for a third.
        let lowest = self.at_rank.iter().position(|&chunks| chunks > 0)?;
        // Chunks mostly advance in order, so the last is nearly always among the slowest.
        let mut stages = self.stages.iter().map(|&stage| ranked(stage));
        let is_lowest = |&(rank, _): &(usize, Progress)| rank == lowest;
        let (_, progress) =
            if lowest == 0 { stages.find(is_lowest)? } else { stages.rfind(is_lowest)? };
        (std::mem::replace(&mut self.progress, progress) != progress).then_some(progress)
    }

    pub fn progress(&self) -> Progress {
        self.progress
    }

    /// The chunks that have verdicts.
    pub fn decided(&self) -> impl Iterator<Item = (Ticket, &Digest)> {
        let all = (self.first_ticket.0..).map(Ticket).zip(&self.digests).zip(&self.stages);
        all.filter(|(_, stage)| matches!(stage, Some(Stage::Decided(_)))).map(|(it, _)| it)
    }

    pub fn verdicts(&self) -> Vec<(Verdict, ChunkSet)> {
        let mut verdicts: Vec<(Verdict, ChunkSet)> = Vec::new();
        for (index, stage) in self.stages.iter().enumerate() {
            let Some(Stage::Decided(verdict)) = *stage else { continue };
            let at =
                verdicts.iter().position(|(known, _)| *known == verdict).unwrap_or_else(|| {
                    verdicts.push((verdict, ChunkSet::default()));
                    verdicts.len() - 1
                });
            verdicts[at].1.insert(index);
        }
        verdicts
    }
}

/// A chunk's progress, with a rank. The chunk of the lowest rank speaks for the transfer.
fn ranked(stage: Option<Stage>) -> (usize, Progress) {
    match stage {
        Some(Stage::Failed(refusal)) => (0, Progress::Failed(refusal)),
        None => (1, Progress::Writing),
        Some(Stage::Stored) => (2, Progress::Stored),
        Some(Stage::Counted) => (3, Progress::Counted),
        Some(Stage::Decided(_)) => (4, Progress::Decided),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_chunk_speaks_for_the_transfer_unless_one_fails() {
        let chunks = vec![Chunk::of("run/0".parse().unwrap(), b"").unwrap(); 3];
        let (mut kept, conflict) = (KeptChunks::new(Ticket(1), &chunks), Verdict::Conflict);
        assert_eq!(kept.on_stage(0, Stage::Decided(conflict)), None);
        assert_eq!(kept.on_stage(2, Stage::Decided(conflict)), None);
        assert_eq!(kept.on_stage(3, Stage::Failed(Refusal::Busy)), None, "not one of its chunks");
        assert_eq!(kept.on_stage(1, Stage::Stored), Some(Progress::Stored));
        let failed = kept.on_stage(1, Stage::Failed(Refusal::NoSpace));
        assert_eq!(failed, Some(Progress::Failed(Refusal::NoSpace)));
        let [(verdict, chunks)] = kept.verdicts()[..] else { panic!("two chunks share a verdict") };
        assert_eq!((verdict, chunks.iter().collect()), (conflict, vec![0, 2]));
    }
}
