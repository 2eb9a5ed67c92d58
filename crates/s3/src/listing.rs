//! Listings in which IDs that share a name up to a delimiter fold into one entry.

use chunkcast_client::{ChunkId, Error, Located};
use chunkcast_files::{FileInfo, Files, is_internal, resume_after};
use chunkcast_wire::MAX_ID_BYTES;

#[derive(Default)]
pub struct Listing {
    pub files: Vec<FileInfo>,
    pub folders: Vec<String>,
    /// The last entry, if more follow it.
    pub resume_after: Option<String>,
}

/// The first `limit` entries under `prefix` that sort after `after`. All names are whole IDs.
pub async fn list(
    files: &Files,
    (prefix, delimiter): (&str, &str),
    after: &str,
    limit: usize,
) -> Result<Listing, Error> {
    let folder_of = |id: &str| {
        let at = id.strip_prefix(prefix)?.find(delimiter).filter(|_| !delimiter.is_empty())?;
        Some(id[..prefix.len() + at + delimiter.len()].to_owned())
    };
    let (mut listing, mut last) = (Listing::default(), after.to_owned());
    let mut cursor = ChunkId::new(&after[..after.floor_char_boundary(MAX_ID_BYTES)]).ok();
    loop {
        let page = files.client().list(prefix, cursor.take()).await?;
        for record in page.records {
            let id = record.chunk.id.clone();
            if is_internal(&id) {
                cursor = Some(resume_after(&id));
                continue;
            }
            let folder = folder_of(id.as_str());
            let name = folder.as_deref().unwrap_or(id.as_str());
            if name > last.as_str() {
                if listing.files.len() + listing.folders.len() == limit {
                    return Ok(Listing { resume_after: Some(last), ..listing });
                }
                last = name.to_owned();
                match &folder {
                    Some(folder) => listing.folders.push(folder.clone()),
                    None => {
                        let file = files.describe(Located { record, confirmed: true }).await?;
                        listing.files.push(file);
                    }
                }
            }
            // A folder may hold millions, so the next page starts past it.
            let past = folder.and_then(|it| ChunkId::new(&format!("{it}{}", char::MAX)).ok());
            cursor = past.max(Some(id));
        }
        if !page.more {
            return Ok(listing);
        }
    }
}

/// A name as `encoding-type=url` asks for it. Amazon leaves slashes as they are.
pub fn url_encode(name: &str) -> String {
    name.split('/').map(urlencoding::encode).collect::<Vec<_>>().join("/")
}
