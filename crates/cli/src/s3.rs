//! `s3`: the gateway.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::{env, fs};

use anyhow::Result;
use chunkcast_client::Options;
use chunkcast_console::TransportKind;
use chunkcast_s3::{AccessKey, Domain};

use crate::connection::{Connection, Patience, listen};
use crate::exit::bad_input;
use crate::output;

#[derive(clap::Args)]
pub struct S3 {
    /// It speaks plain HTTP, so put a TLS proxy before any address but loopback
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// A name by which clients reach the gateway. BUCKET.NAME is then served as that bucket. Give
    /// it once for each name [default: path style only, by any name that cannot hold a bucket]
    #[arg(long, value_name = "NAME")]
    domain: Vec<Domain>,
    /// An access key's ID and its secret on each line [default: AWS_ACCESS_KEY_ID and
    /// AWS_SECRET_ACCESS_KEY]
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
        let keys = self.keys()?;
        let listener = listen(self.listen)?;
        let metrics = self.metrics.map(listen).transpose()?;
        let file = connection.file()?;
        let options = Options {
            timeout: self.patience.timeout,
            ..connection.options(&file, self.transport)?
        };
        let client = connection.connect_with(&file, options)?;
        output::line(format_args!("http://{}", listener.local_addr()?))?;
        if let Some(metrics) = &metrics {
            output::line(format_args!("http://{}/metrics", metrics.local_addr()?))?;
        }
        Ok(chunkcast_s3::serve(listener, metrics, client, keys, self.domain)?)
    }

    fn keys(&self) -> Result<Vec<AccessKey>> {
        let text = match &self.access_keys {
            Some(path) => fs::read_to_string(path).map_err(|error| {
                bad_input(format_args!("cannot read {}: {error}", path.display()))
            })?,
            None => ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]
                .map(|name| env::var(name).unwrap_or_default())
                .join(" "),
        };
        let key = |line: &str| match line.split_whitespace().collect::<Vec<_>>()[..] {
            [id, secret] => Some(AccessKey { id: id.into(), secret: secret.into() }),
            _ => None,
        };
        let lines = text.lines().map(str::trim).filter(|it| !it.is_empty() && !it.starts_with('#'));
        lines.map(key).collect::<Option<Vec<_>>>().filter(|keys| !keys.is_empty()).ok_or_else(|| {
            bad_input(
                "the gateway needs access keys: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, \
                 or pass --access-keys FILE with an ID and a secret on each line",
            )
        })
    }
}
