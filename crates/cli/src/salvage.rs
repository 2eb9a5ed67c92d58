//! `salvage`: the chunks of a disk that may not rejoin the cluster, as files, and their way back.

mod putting_back;
mod reading_out;
mod saved;

use std::path::PathBuf;

use anyhow::Result;

use self::putting_back::Choice;
use crate::connection::{Connection, Patience};
use crate::exit::bad_input;

#[derive(clap::Args)]
#[command(after_help = "\
A copy that was marked committed becomes the file DIR/committed/ID, or DIR/given-up/ID if a recovery
has gone on without it since. One that was never marked becomes DIR/unmarked/ID: it may be the last
copy of a chunk, or the bytes of a write that was refused. A large file is there only if the disk has
all its parts. DIR/chunks.jsonl lists all copies. It exits 4 if any is damaged, after it has saved the others.

`salvage DIR... --put-back` stores all that were committed or given up. It takes a large file's parts from
any DIR and from the cluster, and stores a series' packs as frames. What has other bytes keeps them.")]
pub struct Salvage {
    /// A stopped server's `data`, or one of its `more_data`. Nothing in it is changed
    #[arg(value_name = "FOLDER", required = true)]
    folders: Vec<PathBuf>,
    /// A folder that is new or empty
    #[arg(short, long, value_name = "DIR", required_unless_present = "put_back")]
    output: Option<PathBuf>,
    /// Each FOLDER is the output of an earlier `salvage`: write their committed chunks to the cluster
    #[arg(long, conflicts_with = "output")]
    put_back: bool,
    /// Put back only the IDs that begin like this
    #[arg(long, requires = "put_back")]
    prefix: Option<String>,
    /// Give the IDs this prefix in place of that one, as a sealed or evicted run needs
    #[arg(long = "as", value_name = "PREFIX", requires = "prefix")]
    new_prefix: Option<String>,
    /// Put back the copies that were never marked too, after all others
    #[arg(long, requires = "put_back")]
    unmarked: bool,
    #[command(flatten)]
    patience: Patience,
}

impl Salvage {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        match (&self.output, &self.folders[..]) {
            (Some(output), [folder]) => reading_out::read_out(folder, output, json),
            (Some(_), _) => Err(bad_input("read one folder at a time, each into its own output")),
            (None, folders) => {
                let prefix = self.prefix.unwrap_or_default();
                let choice = Choice::new(prefix, self.new_prefix, self.unmarked)?;
                let client = connection.connect(self.patience.timeout)?;
                putting_back::put_back(&client, folders, choice, json)
            }
        }
    }
}
