//! `s3`: the gateway.

use std::collections::BTreeMap;
use std::mem::replace;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::Result;
use chunkcast_client::{Client, Options};
use chunkcast_console::TransportKind;
use chunkcast_s3::{AccessKey, AccessKeys, Domain};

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
    /// [default: multicast, or fanout where the network has none]
    #[arg(long)]
    transport: Option<TransportKind>,
    #[command(flatten)]
    patience: Patience,
}

impl S3 {
    pub fn run(self, connection: &Connection) -> Result<()> {
        let text = self.read_text()?;
        let mut in_use = self.parse(&text)?;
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

        let mut last_read = Ok((text, Ok(in_use.clone())));
        let mut last_settled = last_read.clone();
        while !gateway.is_finished() {
            thread::sleep(READ_KEYS_EVERY);
            let read = self.read_text().map_err(|error| error.to_string()).map(|text| {
                let listed = self.parse(&text).map_err(|error| error.to_string());
                (text, listed)
            });
            // A file that is being written counts only once it has stayed the same.
            if replace(&mut last_read, read.clone()) != read
                || replace(&mut last_settled, read.clone()) == read
            {
                continue;
            }
            let taken = read.map_err(bad_input).and_then(|(text, listed)| {
                // A mistake in one line must not keep the key of another alive.
                let is_gone = |key: &mut Listed| !lines(&text).any(|words| words == key.words);
                in_use.extract_if(.., is_gone).for_each(|key| keys.remove(&key.id));
                let listed = listed.map_err(bad_input)?;
                keys.replace(self.connect(connection, &listed, &mut clients)?);
                Ok(listed)
            });
            match taken {
                Ok(listed) => in_use = listed,
                Err(error) => {
                    output::note(format_args!("No access key is added or renewed: {error}"))
                }
            }
        }
        Ok(gateway.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?)
    }

    fn read_text(&self) -> Result<String> {
        let names = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"];
        let usual = || Ok(names.map(|name| env::var(name).unwrap_or_default()).join(" "));
        self.access_keys.as_deref().map_or_else(usual, read)
    }

    /// Also reads the keys that it names.
    fn parse(&self, text: &str) -> Result<Vec<Listed>> {
        let folder = self.access_keys.as_deref().and_then(Path::parent).unwrap_or(Path::new(""));
        let mut listed = Vec::<Listed>::new();
        for words in lines(text) {
            let (id, secret, path) = match words[..] {
                [id, secret] => (id, secret, None),
                [id, secret, key] => (id, secret, Some(folder.join(key))),
                _ => return Err(bad_input(NEEDS_KEYS)),
            };
            if listed.iter().any(|it| it.id == id) {
                return Err(bad_input(format_args!("the access key {id} is listed twice")));
            }
            let content = path.as_deref().map(read).transpose()?;
            let words = words.into_iter().map(String::from).collect();
            listed.push(Listed { words, id: id.into(), secret: secret.into(), path, content });
        }
        Ok(listed)
    }

    /// Keeps those of the `clients` that are still needed, and adds the others.
    fn connect(
        &self,
        connection: &Connection,
        listed: &[Listed],
        clients: &mut Clients,
    ) -> Result<Vec<AccessKey>> {
        let (file, mut needed, mut keys) = (connection.file()?, Clients::new(), Vec::new());
        let usual = Options {
            timeout: self.patience.timeout,
            ..connection.options(&file, self.transport)?
        };
        for Listed { id, secret, path, content, .. } in listed.iter().cloned() {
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

fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path)
        .map_err(|error| bad_input(format_args!("cannot read {}: {error}", path.display())))
}

/// The words of each line that is neither blank nor a comment.
fn lines(text: &str) -> impl Iterator<Item = Vec<&str>> {
    let lines = text.lines().map(|line| Vec::from_iter(line.split_whitespace()));
    lines.filter(|words| words.first().is_some_and(|first| !first.starts_with('#')))
}

/// One line of the access keys.
#[derive(Clone, PartialEq)]
struct Listed {
    words: Vec<String>,
    id: String,
    secret: String,
    /// These two are of its chunkcast key, unless that is the gateway's own.
    path: Option<PathBuf>,
    content: Option<String>,
}

/// By [`Listed::content`].
type Clients = BTreeMap<Option<String>, Client>;
