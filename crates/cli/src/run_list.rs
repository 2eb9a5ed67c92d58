//! `runs`: the runs in a cluster, with their sizes and times.

use anyhow::Result;
use chunkcast_client::{CommitTime, Run, RunStage, RunSummary};
use chunkcast_console::block_on;
use indicatif::{DecimalBytes, HumanCount};
use serde_json::json;

use crate::connection::{Connection, Patience};
use crate::listing::note_retired;
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "\
A run counts all that is in the runs within it, and each part of a large file counts as a chunk.
CHUNKS and SIZE are what the cluster holds, and EVICTED is what only archives do.
An ID that `recover` has withheld counts as a chunk of no size until it is adopted.
If a run within an evicted one is retired, EVICTED is counted from the archive. With that out of
reach it is shown as an upper bound.
Times are by the clock of the log's leader. Chunks from before times were kept have none.")]
pub struct Runs {
    /// List the runs directly within this one, such as a detector's series [default: the outermost]
    within: Option<Run>,
    #[command(flatten)]
    patience: Patience,
}

impl Runs {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let client = connection.connect(self.patience.timeout)?;
        let (mut runs, mut uncounted, mut after) = (Vec::new(), Vec::new(), None);
        loop {
            let (page, more) = block_on(client.runs_and_uncounted(self.within.clone(), after))?;
            runs.extend(page.runs);
            uncounted.extend(more);
            after = page.next;
            if after.is_none() {
                break;
            }
        }
        if runs.is_empty() {
            note_retired(&client, self.within.as_ref().map_or("", Run::prefix))?;
        }
        let runs = runs.iter().map(|it| (it, !uncounted.contains(&it.run)));
        let heading = ["RUN", "CHUNKS", "SIZE", "FIRST COMMIT", "LAST COMMIT", "STAGE", "EVICTED"];
        match json {
            true => output::json(&Vec::from_iter(runs.map(to_json))),
            false => output::line(output::table(heading, runs.map(to_row).collect())),
        }
    }
}

fn to_json((run, is_counted): (&RunSummary, bool)) -> serde_json::Value {
    let mut json = json!({
        "run": run.run.to_string(),
        "chunks": run.chunks,
        "bytes": run.bytes,
        "first_commit": run.first_commit.map(output::time),
        "last_commit": run.last_commit.map(output::time),
    });
    if run.stage != RunStage::Open || run.evicted_chunks > 0 {
        json["stage"] = run.stage.to_string().into();
        json["evicted_chunks"] = run.evicted_chunks.into();
        json["evicted_bytes"] = run.evicted_bytes.into();
    }
    if !is_counted {
        json["evicted_is_upper_bound"] = true.into();
    }
    json
}

fn to_row((run, is_counted): (&RunSummary, bool)) -> [String; 7] {
    let time = |time: Option<CommitTime>| time.map_or("-".into(), output::time);
    [
        run.run.to_string(),
        HumanCount(run.chunks).to_string(),
        DecimalBytes(run.bytes).to_string(),
        time(run.first_commit),
        time(run.last_commit),
        run.stage.to_string(),
        format!("{}{}", if is_counted { "" } else { "at most " }, DecimalBytes(run.evicted_bytes)),
    ]
}
