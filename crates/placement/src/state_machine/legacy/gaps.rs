//! The names that a successor withholds because a later link of their chain has survived.
//!
//! A series stores its frames in *chains* of chunks with numbered names. The first link that has a frame
//! decides it, and the first free name ends the chain. So a link that is lost without trace would hide
//! the frames behind it, and let other bytes take their places. Only the log can prevent that, since a
//! writer that dies leaves the same *gap*.
//!
//! So whenever a link is reported, each free name before it gets the record of a
//! [withheld](super::withheld) empty chunk. Any copy that is reported later takes that record's place.

use std::io;

use chunkcast_wire::{
    Chunk, ChunkId, Digest, LINK_NAME, Run, RunStage, ServerId, chain_and_link, links_before,
};

use crate::StateMachine;
use crate::entry::Evidence;
use crate::state_machine::opening::Edition;
use crate::{Entry, Notice, Records};

impl Entry {
    pub(crate) fn is_gap(&self) -> bool {
        let has_no_copy = || self.placement.holders.iter().all(|it| it.incarnation == 0);
        self.is_withheld() && self.size == 0 && has_no_copy()
    }

    /// Whether the log that starts at this generation has given it a holder. No gap before it is open then.
    pub(crate) fn was_claimed_since(&self, first_generation: u32) -> bool {
        self.placement.generation > first_generation
    }
}

impl StateMachine {
    /// Makes a record with no copy, which the admin then writes. An open run takes the link as any other.
    pub(crate) fn add_link(
        &mut self,
        Chunk { id, digest, size }: Chunk,
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        if self.custody.recovery.is_some()
            && chain_and_link(id.as_str()).is_some()
            && matches!(records.stage(id.as_str())?, RunStage::Sealed | RunStage::Archived)
            && records.get(&id)?.is_none()
            && let Some(entry) = self.first_entry((digest, size), [], Evidence::Enough)
        {
            self.insert(id.clone(), entry, records)?;
            notices.push(Notice::Changed { id, condition: entry.condition(self.map()), entry });
        }
        Ok(())
    }

    /// Gives an adopted gap back to its pack, so that old logs replay as they ran.
    pub(crate) fn return_link(
        &mut self,
        chunk: Chunk,
        servers: &[ServerId],
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        let (id, content) = (&chunk.id, (chunk.digest, chunk.size));
        if chain_and_link(id.as_str()).is_some()
            && let Ok(run) = Run::new(&id.as_str()[..id.as_str().len() - LINK_NAME.len()])
            && matches!(records.stage(id.as_str())?, RunStage::Sealed | RunStage::Archived)
            && let Some(gap) = records.get(id)?.filter(|it| it.digest == Digest::of(&[]))
            && let Some(mut entry) =
                self.first_entry(content, servers.iter().copied(), Evidence::Enough)
        {
            (entry.committed_at, entry.is_in_feed) = (gap.committed_at, gap.is_in_feed);
            entry.placement.generation = self.current_placement(gap.placement).generation + 1;
            self.counters.bytes += u64::from(entry.size);
            records.replace(id.clone(), 0, entry)?;
            let condition = entry.condition(self.map());
            notices.push(Notice::Changed { id: id.clone(), condition, entry });
            servers.iter().for_each(|&server| self.demand_claim(server, chunk.clone(), notices));
            self.announce_return(&run, records);
        }
        Ok(())
    }

    pub(crate) fn withhold_gaps_before(
        &mut self,
        (reported, known): (&ChunkId, Option<Entry>),
        records: &mut impl Records,
        notices: &mut Vec<Notice>,
    ) -> io::Result<()> {
        // A gap before what this log has taken from a writer is no loss.
        let may_be_new = self.new_runs.cover(reported.as_str())
            || self.takes_new_ids()
                && known.is_some_and(|it| it.was_claimed_since(self.first_generation()));
        if self.edition < Edition::WithholdsGaps || may_be_new {
            return Ok(());
        }
        for id in links_before(reported) {
            match records.get(&id)? {
                Some(entry) if entry.was_claimed_since(self.first_generation()) => break,
                Some(_) => {}
                None => {
                    let gap = self.first_entry((Digest::of(&[]), 0), [], Evidence::Unmarked);
                    let Some(entry) = gap else { break };
                    self.expire_overtaken_claims(&id, notices);
                    self.insert_reported(id.clone(), entry, records)?;
                    let condition = entry.condition(self.map());
                    notices.push(Notice::Changed { id, condition, entry });
                }
            }
        }
        Ok(())
    }
}
