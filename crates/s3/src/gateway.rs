//! What every operation works with.

use std::sync::Arc;

use chunkcast_files::Files;

use crate::counters::Counters;
use crate::memory::Pool;
use crate::upload_holds::UploadHolds;

pub struct Gateway {
    pub files: Files,
    pub upload_memory: Pool,
    pub download_memory: Pool,
    pub counters: Arc<Counters>,
    pub upload_holds: UploadHolds,
}
