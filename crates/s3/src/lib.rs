//! An S3 gateway to a chunkcast cluster, for tools that exist already.
//!
//! `bucket/key` is the chunk ID. The gateway keeps nothing but the parts of uploads under way, so
//! any number of them can serve one cluster. `docs/s3.md` says what differs from other stores.

mod body;
mod errors;
mod gateway;
mod listing;
mod uploads;

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use chunkcast_client::Client;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use s3s::auth::SimpleAuth;
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::S3ServiceBuilder;
use tokio::sync::Semaphore;

use self::gateway::Gateway;

/// Further connections wait in the kernel's queue.
const MAX_CONNECTIONS: usize = 1024;
const REST_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(100);

/// Who may use the gateway. Each has all the rights of the gateway's own chunkcast key.
pub struct AccessKey {
    pub id: String,
    pub secret: String,
}

/// Serves signed requests until the process ends.
pub fn serve(listener: TcpListener, client: Client, keys: Vec<AccessKey>) -> io::Result<()> {
    let mut auth = SimpleAuth::new();
    for key in keys {
        auth.register(key.id, key.secret.into());
    }
    let mut config = S3Config::default();
    // A browser's form upload is gathered whole before we see it.
    config.post_object_max_file_size = chunkcast_wire::MAX_CHUNK_BYTES as u64;
    let mut service = S3ServiceBuilder::new(Gateway::new(client));
    service.set_auth(auth);
    service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    let service = service.build();

    listener.set_nonblocking(true)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let listener = tokio::net::TcpListener::from_std(listener)?;
        let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
        while let Ok(place) = places.clone().acquire_owned().await {
            let Ok((socket, _)) = listener.accept().await else {
                tokio::time::sleep(REST_AFTER_FAILED_ACCEPT).await;
                continue;
            };
            let service = service.clone();
            tokio::spawn(async move {
                let _ = socket.set_nodelay(true);
                // With a timer, a connection that sends no request is closed after half a minute.
                let mut http = http1::Builder::new();
                let served =
                    http.timer(TokioTimer::new()).serve_connection(TokioIo::new(socket), service);
                if let Err(error) = served.await {
                    tracing::debug!(%error, "a connection ended badly");
                }
                drop(place);
            });
        }
        Ok(())
    })
}
