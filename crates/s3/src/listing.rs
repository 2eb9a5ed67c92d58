//! S3's answers from [folded listings](chunkcast_files::folding).

use chunkcast_client::Error;
use chunkcast_files::folding::{Folding, Listing, Stop, list_records};
use chunkcast_files::{FileInfo, Files};
use s3s::{S3Error, S3Result};

use crate::errors::to_s3;

/// The first `limit` entries under the prefix that sort after `after`. All names are whole IDs.
///
/// It ends before an unreadable file. S3 cannot say that a size is unknown, and a tool that is given a
/// wrong one may delete its sound copy, or read only that much. It also ends before a file whose run is
/// retired while this reads its manifest.
pub async fn list(
    files: &Files,
    folding: Folding<'_>,
    after: &str,
    limit: usize,
) -> S3Result<Listing<FileInfo>> {
    let Listing { files: records, mut folders, mut resume_after } =
        list_records(files, folding, after, limit).await.map_err(explain)?;
    let ids = Vec::from_iter(records.iter().map(|it| it.chunk.id.clone()));
    let entries = files.entries(records).await.map_err(to_s3)?;
    let readable =
        entries.iter().zip(&ids).map_while(|(it, id)| it.file().filter(|_| it.id() == id));
    let files = Vec::from_iter(readable.cloned());
    if let Some(stop) = ids.get(files.len()) {
        folders.retain(|folder| folder.as_str() < stop.as_str());
        resume_after = files.last().map(|it| it.id().to_string()).max(folders.last().cloned());
        if resume_after.is_none() && entries.first().is_none_or(|it| it.id() != stop) {
            return Err(to_s3(Error::Retired));
        }
        if resume_after.is_none() {
            let mut error = to_s3(Error::Unavailable);
            error.set_message(format!(
                "unavailable: this listing has reached {}, which is unreadable for now; try again \
                 later, or go on with start-after",
                url_encode(stop.as_str())
            ));
            return Err(error);
        }
    }
    Ok(Listing { files, folders, resume_after })
}

fn explain(stop: Stop) -> S3Error {
    let run = match stop {
        Stop::Retired(run) => run,
        Stop::Failed(error) => return to_s3(error),
    };
    let mut error = to_s3(Error::Retired);
    error.set_message(format!(
        "retired: this listing has reached the retired run {}; list with the delimiter /, or \
             with a prefix that leaves it out",
        url_encode(run.prefix())
    ));
    error
}

/// A name as `encoding-type=url` asks for it. Amazon leaves slashes as they are.
pub fn url_encode(name: &str) -> String {
    name.split('/').map(urlencoding::encode).collect::<Vec<_>>().join("/")
}
