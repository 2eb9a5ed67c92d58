//! `s3`: the gateway.

mod key_list;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::mem::replace;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use chunkcast_client::{Client, Options};
use chunkcast_console::TransportKind;
use chunkcast_s3::{AccessKey, AccessKeys, Domain};

use self::key_list::{Copies, KeyList, Listed};
use crate::connection::{Connection, Patience, listen};
use crate::exit::bad_input;
use crate::output;

const READ_KEYS_EVERY: Duration = Duration::from_millis(500);
const NEEDS_KEYS: &str = "the gateway needs access keys: set AWS_ACCESS_KEY_ID and \
    AWS_SECRET_ACCESS_KEY, or pass --access-keys FILE with an ID, a secret and optionally a key's \
    path on each line";

#[derive(clap::Args)]
pub struct S3 {
    /// It speaks plain HTTP, so put a TLS proxy before any address but loopback
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// A name by which clients reach the gateway. BUCKET.NAME is then served as that bucket. Give
    /// it once for each name [default: path style only, by any name that cannot hold a bucket]
    #[arg(long, value_name = "NAME")]
    domain: Vec<Domain>,
    /// On each line an access key's ID, its secret, and the path of the chunkcast key whose rights it
    /// has, unless that is the gateway's own. Changes need no restart [default: AWS_ACCESS_KEY_ID
    /// and AWS_SECRET_ACCESS_KEY]
    #[arg(long, value_name = "FILE")]
    access_keys: Option<PathBuf>,
    /// Serve /metrics and /live here, to all who can reach it
    #[arg(long, value_name = "ADDRESS")]
    metrics: Option<SocketAddr>,
    /// [default: multicast, or forward where the network has none]
    #[arg(long)]
    transport: Option<TransportKind>,
    #[command(flatten)]
    patience: Patience,
}

impl S3 {
    pub fn run(self, connection: &Connection) -> Result<()> {
        let mut copies = Copies::default();
        let mut last_read = self.read_keys(&mut copies);
        let KeyList { keys: mut in_use, mistake } = last_read.clone();
        if let Some(mistake) = mistake {
            return Err(bad_input(mistake));
        }
        if in_use.is_empty() {
            return Err(bad_input(NEEDS_KEYS));
        }
        let listener = listen(self.listen)?;
        let metrics = self.metrics.map(listen).transpose()?;
        let (keys, mut clients) = (AccessKeys::default(), Clients::new());
        keys.replace(self.connect(connection, &in_use, &mut clients)?);
        output::line(format_args!("http://{}", listener.local_addr()?))?;
        if let Some(metrics) = &metrics {
            output::line(format_args!("http://{}/metrics", metrics.local_addr()?))?;
        }
        let (shared, domains) = (keys.clone(), self.domain.clone());
        let gateway = thread::spawn(|| chunkcast_s3::serve(listener, metrics, shared, domains));

        let (mut is_applied, mut last_complaint) = (true, None);
        while !gateway.is_finished() {
            thread::sleep(READ_KEYS_EVERY);
            let before = replace(&mut last_read, self.read_keys(&mut copies));
            let (gone, new) = last_read.changes_to(&in_use, &before);
            // No mistake may keep a key alive that is gone, or whose rights have changed.
            for key in &gone {
                keys.remove(&key.id);
                in_use.remove(key);
            }
            is_applied &= gone.is_empty() && new.is_empty();
            let refusal = |why: &dyn Display| format!("No access key is added or renewed: {why}");
            let mut complaint =
                before.mistake.and(last_read.mistake.as_ref()).map(|it| refusal(it));
            if !is_applied && last_read.mistake.is_none() {
                let wanted = &in_use | &new;
                // A client may fail for want of descriptors, so it is tried again.
                match self.connect(connection, &wanted, &mut clients) {
                    Ok(connected) => {
                        keys.replace(connected);
                        (in_use, is_applied) = (wanted, true);
                    }
                    Err(error) => complaint = Some(refusal(&error)),
                }
            }
            if in_use.is_empty() {
                complaint
                    .get_or_insert("No access key is left, so every request is denied.".into());
            }
            if replace(&mut last_complaint, complaint.clone()) != complaint {
                complaint.into_iter().for_each(output::note);
            }
        }
        Ok(gateway.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?)
    }

    fn read_keys(&self, copies: &mut Copies) -> KeyList {
        self.access_keys
            .as_deref()
            .map_or_else(KeyList::of_environment, |it| KeyList::of_file(it, copies))
    }

    /// Keeps those of the `clients` that are still needed, and adds the others.
    fn connect(
        &self,
        connection: &Connection,
        listed: &BTreeSet<Listed>,
        clients: &mut Clients,
    ) -> Result<Vec<AccessKey>> {
        let (file, mut needed, mut keys) = (connection.file()?, Clients::new(), Vec::new());
        let usual = Options {
            timeout: self.patience.timeout,
            ..connection.options(&file, self.transport)?
        };
        for Listed { id, secret, path, content } in listed.iter().cloned() {
            let client = match needed.get(&content).or(clients.get(&content)) {
                Some(client) => client.clone(),
                None => {
                    let key = path.or(usual.key.clone());
                    connection.connect_with(&file, Options { key, ..usual.clone() })?
                }
            };
            needed.insert(content, client.clone());
            keys.push(AccessKey { id, secret, client });
        }
        *clients = needed;
        Ok(keys)
    }
}

/// By [`Listed::content`].
type Clients = BTreeMap<Option<Vec<u8>>, Client>;
