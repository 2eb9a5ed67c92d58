//! Doing one thing for hundreds of servers without waiting for each in turn.

use anyhow::Result;

const THREADS_MAX: usize = 32;

/// `work` of each item, in order, or the first error.
pub fn map<T: Sync, R: Send>(items: &[T], work: impl Fn(&T) -> Result<R> + Sync) -> Result<Vec<R>> {
    std::thread::scope(|scope| {
        let shares: Vec<_> = items
            .chunks(items.len().div_ceil(THREADS_MAX).max(1))
            .map(|share| scope.spawn(|| share.iter().map(&work).collect::<Result<Vec<R>>>()))
            .collect();
        let mut results = Vec::with_capacity(items.len());
        for share in shares {
            results.extend(share.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
        }
        Ok(results)
    })
}
