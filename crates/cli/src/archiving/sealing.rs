//! Asking a person before a seal that closes more than one finished run.

use std::io::{self, IsTerminal};

use anyhow::Result;
use chunkcast_client::{Client, Run, RunStage, RunSummary};
use chunkcast_console::block_on;
use chunkcast_files::is_internal;

use super::size_in_words;
use crate::deleting::confirm;
use crate::output;

const MAX_RUNS_SHOWN: usize = 10;

/// A script, whose input is no terminal, is not asked.
pub fn ask_if_wide(client: &Client, run: &Run) -> Result<()> {
    if !io::stdin().is_terminal() {
        return Ok(());
    }
    let whole = block_on(client.run_state(run.clone()))?.summary;
    if whole.stage != RunStage::Open {
        return Ok(());
    }
    let inner = block_on(first_inner_runs(client, run))?;
    let holds = block_on(client.holds(&block_on(client.status())?, run.prefix()))?.holds;
    if inner.is_empty() && !holds.protects(run) {
        return Ok(());
    }
    let describe = |it: &RunSummary| {
        let size = size_in_words(it.chunks + it.evicted_chunks, it.bytes + it.evicted_bytes);
        let last = it.last_commit.map(|at| format!(", last written {}", output::time(at)));
        let usage = if holds.protects(&it.run) { ", IN USE by a client" } else { "" };
        format!("{} has {size}{}{usage}", it.run, last.unwrap_or_default())
    };
    let mut lines = vec![describe(&whole)];
    lines.extend(inner.iter().take(MAX_RUNS_SHOWN).map(|it| format!("  {}", describe(it))));
    if inner.len() > MAX_RUNS_SHOWN {
        lines.push(format!("  `chunkcast runs {run}` lists the others"));
    }
    lines.push(format!("This closes all of {} to new IDs and new runs, for ever.", run.prefix()));
    confirm(&run.to_string(), || Ok(lines.join("\n")))
}

/// More than are shown, if there are so many. The folder of a file's parts is no run to a user.
async fn first_inner_runs(client: &Client, run: &Run) -> Result<Vec<RunSummary>> {
    let (mut found, mut after) = (Vec::new(), None);
    loop {
        let page = client.runs_as_logged(Some(run.clone()), after).await?;
        found.extend(page.runs.into_iter().filter(|it| !is_internal(&it.run.first_id())));
        after = page.next;
        if after.is_none() || found.len() > MAX_RUNS_SHOWN {
            return Ok(found);
        }
    }
}
