//! Reading many ranges of one file, with its list of parts fetched once.

use std::ops::Range;
use std::time::Duration;

use chunkcast_client::{Bytes, Error};
use futures_util::future::try_join_all;

use crate::reader::{of_existing, read_part, slices};
use crate::{FileInfo, Files, Part};

/// An open file that is read at any offsets, from any number of tasks.
pub struct Ranges {
    files: Files,
    file: FileInfo,
    parts: Vec<Part>,
    /// Where each part begins in the file.
    starts: Vec<u64>,
}

impl Files {
    pub async fn ranges(&self, file: FileInfo) -> Result<Ranges, Error> {
        let parts = match &file.manifest {
            Some(manifest) => self.parts(file.id(), manifest).await?,
            None => Vec::new(),
        };
        let advance =
            |end: &mut u64, part: &Part| Some(std::mem::replace(end, *end + u64::from(part.size)));
        let starts = parts.iter().scan(0, advance).collect();
        Ok(Ranges { files: self.clone(), file, parts, starts })
    }
}

impl Ranges {
    pub fn file(&self) -> &FileInfo {
        &self.file
    }

    /// As much of `range` as lies in the file, verified, in pieces that are all fetched at once.
    pub async fn read(&self, range: Range<u64>) -> Result<Vec<Bytes>, Error> {
        self.read_within(self.files.client().timeout(), range).await
    }

    /// The same with another timeout.
    pub async fn read_within(
        &self,
        timeout: Duration,
        range: Range<u64>,
    ) -> Result<Vec<Bytes>, Error> {
        let client = &self.files.client().with_timeout(timeout);
        let end = range.end.min(self.file.size);
        let start = range.start.min(end);
        let Some(manifest) = &self.file.manifest else {
            let read = client.get_listed_range(&self.file.record, start..end).await;
            let bytes = read.map_err(of_existing)?;
            let is_whole = bytes.len() as u64 == end - start;
            return is_whole.then(|| vec![bytes]).ok_or(Error::Unavailable);
        };
        let first = self.starts.partition_point(|&it| it <= start).saturating_sub(1);
        let past = self.starts.partition_point(|&it| it < end).max(first);
        let base = self.starts.get(first).copied().unwrap_or(0);
        let read = |(part, within): (Part, _)| async move {
            read_part(client, manifest.naming.id(self.file.id(), part.digest)?, part, within).await
        };
        let wanted = slices(&self.parts[first..past], start - base..end - base);
        try_join_all(wanted.into_iter().map(read)).await
    }
}
