//! An S3 gateway to a chunkcast cluster, for tools that exist already.
//!
//! `bucket/key` is the file's ID. The gateway keeps no state, not even for uploads under way, so any
//! number of them can serve one cluster. `docs/guide/s3.md` says what differs from other stores.

mod access_keys;
mod asked;
mod attributes;
mod blocks;
mod body;
mod checksum;
mod conditions;
mod connections;
mod counters;
mod dialect;
mod errors;
mod forms;
mod gateway;
mod hosts;
mod listing;
mod memory;
mod metadata;
mod metrics;
mod objects;
mod operations;
mod reads;
mod side_chunks;
mod signatures;
mod tags;
mod upload_holds;
mod uploads;

use std::io;
use std::net::TcpListener;
use std::sync::Arc;

use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::S3ServiceBuilder;
use s3s::validation::NameValidation;

use self::access_keys::Dispatcher;
pub use self::access_keys::{AccessKey, AccessKeys};
use self::connections::{Admission, Connections};
use self::counters::Counters;
pub use self::hosts::Domain;
use self::hosts::Hosts;
use self::memory::Pool;
use self::metrics::Metrics;

/// Enough to complete an upload of 10,000 parts with their checksums.
const MAX_XML_BYTES: usize = 4 << 20;

/// Runs were named without Amazon's rules in mind, and `Run_42` must be readable too.
struct AnyBucketName;

impl NameValidation for AnyBucketName {
    fn validate_bucket_name(&self, name: &str) -> bool {
        !name.is_empty()
    }
}

/// Serves signed requests until the process ends, and `/metrics` if there is a listener for it.
pub fn serve(
    listener: TcpListener,
    metrics_listener: Option<TcpListener>,
    keys: AccessKeys,
    domains: Vec<Domain>,
) -> io::Result<()> {
    let mut config = S3Config::default();
    config.post_object_max_file_size = chunkcast_wire::MAX_CHUNK_BYTES as u64;
    config.form_max_field_size = forms::MAX_FIELD_BYTES;
    config.form_max_fields_size = forms::MAX_FIELD_BYTES;
    config.xml_max_body_size = MAX_XML_BYTES;

    // Uploads and downloads have a pool each, so that neither can starve the other.
    let (upload_memory, download_memory) = (Pool::new(), Pool::new());
    let counters = Arc::new(Counters::default());
    let hosts = Hosts::new(domains);
    let build = |only_forms| {
        let mut service = S3ServiceBuilder::new(Dispatcher {
            keys: keys.clone(),
            upload_memory: upload_memory.clone(),
            download_memory: download_memory.clone(),
            counters: counters.clone(),
            upload_holds: Default::default(),
        });
        let mut config = config.clone();
        if only_forms {
            // `s3s` applies this to a form's date, where only its policy's expiry should count.
            config.presigned_url_max_skew_time_secs = signatures::MAX_FORM_LIFE.as_secs() as u32;
            service.set_route(forms::SignatureCheck);
        }
        service.set_auth(keys.clone());
        service.set_host(hosts.clone());
        service.set_access(Admission { hosts: hosts.clone(), only_forms });
        service.set_validation(AnyBucketName);
        service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
        service.build()
    };
    let connections = Arc::new(Connections::new(build(false), build(true), counters.clone()));

    if let Some(listener) = metrics_listener {
        let connections = connections.clone();
        let metrics = Metrics { counters, connections, upload_memory, download_memory };
        std::thread::Builder::new().name("metrics".into()).spawn(|| metrics.serve(listener))?;
    }
    listener.set_nonblocking(true)?;
    tokio::runtime::Runtime::new()?.block_on(async {
        connections.accept_all(tokio::net::TcpListener::from_std(listener)?).await;
        Ok(())
    })
}
