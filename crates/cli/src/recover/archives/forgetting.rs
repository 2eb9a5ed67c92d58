//! Remembering that an eviction was forgotten.
//!
//! Servers keep such an order, and its run's name is free. Signed anew by a later `recover`, it would
//! delete all that has been written there since. So each gets a mark: the seal of a reserved run, whose
//! name follows from the order. Every server archives that beside the order itself.

use anyhow::Result;
use chunkcast_client::{Client, RunStage};
use chunkcast_wire::Retirable;

use super::{Inherited, MAX_PAGE_RETIREMENTS, submit};

impl Inherited {
    /// Marks the evictions that have no valid signature, and the steps that led to them.
    pub fn forget_evictions(&mut self, client: &Client) -> Result<()> {
        let steps = self.unverified.iter().filter(|it| matches!(it, Retirable::Step(_)));
        let evictions = steps.clone().filter(|it| it.stage() == RunStage::Evicted);
        let names = std::collections::BTreeSet::from_iter(evictions.map(Retirable::name));
        let void =
            steps.filter(|it| Retirable::names_covering(it.name()).any(|it| names.contains(it)));
        self.sign_marks(client, void.map(Retirable::mark_of_forgetting).collect())
    }

    /// Leaves out the orders that an earlier `recover` has marked. An open log may still be offered them,
    /// since it knows whether their runs have new chunks.
    pub fn heed_marks(&mut self, client: &Client, is_open: bool) -> Result<()> {
        let is_void = |it: &Retirable| !is_open && self.marks.contains(&it.mark_of_forgetting());
        let void = self.unverified.extract_if(.., is_void);
        self.overtaken.extend(void.filter(|it| it.stage() == RunStage::Evicted));
        self.sign_marks(
            client,
            self.unverified.iter().filter(|it| it.is_mark_of_forgetting()).cloned().collect(),
        )
    }

    fn sign_marks(&mut self, client: &Client, marks: Vec<Retirable>) -> Result<()> {
        let signed = Vec::from_iter(marks.into_iter().map(|it| client.sign(it)));
        signed.chunks(MAX_PAGE_RETIREMENTS).try_for_each(|page| submit(client, page.to_vec(), self))
    }
}
