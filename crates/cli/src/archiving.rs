//! The commands that move a run through its life.

use anyhow::{Context, Result};
use chunkcast_client::Run;
use chunkcast_console::block_on;
use indicatif::{DecimalBytes, HumanCount};
use serde_json::json;

use crate::connection::{Connection, Patience};
use crate::output;

#[derive(clap::Args)]
#[command(after_help = "\
It cannot be undone. A put of a new ID then exits 10, and one that repeats a stored chunk is still
acknowledged. If the run has no chunk, it exits 3 and the run stays open.")]
pub struct Seal {
    /// Such as run42, which is every ID that starts with run42/
    run: Run,
    #[command(flatten)]
    patience: Patience,
}

impl Seal {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let (client, run) = (connection.connect(self.patience.timeout)?, self.run);
        block_on(client.seal(run.clone())).context(run.clone())?;
        let it = block_on(client.run_state(run.clone()))?.summary;
        let (chunks, bytes) = (it.chunks + it.evicted_chunks, it.bytes + it.evicted_bytes);
        if json {
            return output::json(
                &json!({ "sealed": run.to_string(), "chunks": chunks, "bytes": bytes }),
            );
        }
        let (chunks, bytes) = (HumanCount(chunks), DecimalBytes(bytes));
        output::line(format_args!("{run} is sealed, with {chunks} chunks and {bytes}"))
    }
}
