//! What an operator means by a prefix of `--adopt` or `--reopen` that does not end with a slash.

use std::collections::BTreeSet;

use chunkcast_wire::{ChunkId, Reply, Request};

use super::Failure;
use super::log::Log;

/// A run's name stands for that run alone, although its text begins the names of others. A prefix that
/// matches several runs is refused, since what is given up may get other bytes.
pub async fn meant_by(log: &mut Log, prefix: &str) -> Result<String, Failure> {
    if prefix.is_empty() || prefix.ends_with('/') {
        return Ok(prefix.into());
    }
    let runs = Vec::from_iter(runs_matching(log, prefix).await?);
    match &runs[..] {
        [run] if run.len() == prefix.len() + 1 => Ok(run.clone()),
        [one, other, ..] => Err(Failure::BadInput(format!(
            "{prefix:?} covers several runs, like {one} and {other}; name each with its last slash"
        ))),
        _ => Ok(prefix.into()),
    }
}

/// The folders whose names the prefix begins, among doubts and records. It stops once it has two.
async fn runs_matching(log: &mut Log, prefix: &str) -> Result<BTreeSet<String>, Failure> {
    let run_of = |name: &str| {
        let slash = name.strip_prefix(prefix)?.find('/')?;
        Some(name[..=prefix.len() + slash].to_owned())
    };
    let unexpected = |reply| Failure::Unavailable(format!("cannot list {prefix:?}: {reply:?}"));
    let (mut runs, mut after) = (BTreeSet::new(), None);
    while runs.len() < 2 {
        match log.ask(Request::Doubts { prefix: prefix.into(), after }).await? {
            Reply::Doubts(page) if page.is_empty() => break,
            Reply::Doubts(page) => {
                runs.extend(page.iter().filter_map(|it| run_of(it.scope().prefix)));
                after = page.last().cloned();
            }
            other => return Err(unexpected(other)),
        }
    }
    let (mut after, mut goes_on) = (None, true);
    while goes_on && runs.len() < 2 {
        let reply = log.ask(Request::ListKnown { prefix: prefix.into(), after }).await?;
        let Reply::Listed { records, more } = reply else { return Err(unexpected(reply)) };
        runs.extend(records.iter().filter_map(|it| run_of(it.chunk.id.as_str())));
        let last = records.last().map(|it| it.chunk.id.clone());
        let run = last.as_ref().and_then(|it| run_of(it.as_str()));
        let past_run = run.and_then(|run| ChunkId::new(&format!("{run}{}", char::MAX)).ok());
        (after, goes_on) = (past_run.max(last), more);
    }
    Ok(runs)
}
