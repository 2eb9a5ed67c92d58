//! The small hidden chunks beside an object, which hold its metadata, attributes and tags.
//!
//! They are written before the object, so an object that is acknowledged has them, and an upload whose
//! side chunk is refused stores no object. Their names hold the object's digest, and the token of a
//! conditional write, so an upload that loses its key to another tells nothing about the winner.
//!
//! Such a *draft* may be left from an upload of the same bytes that failed, or is still under way. So
//! once the object is stored, each upload also writes a *final* chunk, whose name holds only the object's
//! ID. The first of those stays, and readers prefer it. Earlier releases kept metadata and tags only there.
//! An upload that has none of a kind, and finds a draft of it, first writes a *denial*. That hides
//! the draft, whose upload may have failed, and leaves the final chunk to one that is still under way.

use std::time::Duration;

use chunkcast_client::{Bytes, ChunkId, Error, Hashed};
use chunkcast_files::{FileInfo, Files, IfPresent, internal_id};
use chunkcast_wire::{BadChunk, Digest};
use futures_util::future::{join_all, try_join_all};
use s3s::{S3Result, s3_error};

use crate::errors::to_s3;

/// How long a read in a minority looks for a chunk that may not exist.
const MINORITY_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Attributes,
    Metadata,
    Tags,
}

pub struct SideChunk {
    pub kind: Kind,
    pub bytes: Bytes,
}

struct Final {
    kind: Kind,
    name: ChunkId,
    bytes: Bytes,
    /// Whether the draft has the same bytes.
    is_drafted: bool,
}

impl Kind {
    const ALL: [Kind; 3] = [Kind::Attributes, Kind::Metadata, Kind::Tags];

    fn name(self) -> &'static str {
        match self {
            Kind::Attributes => "attributes",
            Kind::Metadata => "metadata",
            Kind::Tags => "tags",
        }
    }

    fn draft_id(
        self,
        object: &ChunkId,
        digest: Digest,
        write: IfPresent,
    ) -> Result<ChunkId, BadChunk> {
        let name = match write {
            IfPresent::Succeed => format!("S3 {} {digest} {object}", self.name()),
            IfPresent::Conflict { token } => {
                format!("S3 conditional {} {token:032x} {digest} {object}", self.name())
            }
        };
        internal_id(object, Digest::of(name.as_bytes()))
    }

    fn denial_id(self, object: &ChunkId, digest: Digest) -> Result<ChunkId, BadChunk> {
        internal_id(
            object,
            Digest::of(format!("S3 no {} {digest} {object}", self.name()).as_bytes()),
        )
    }

    fn final_id(self, object: &ChunkId) -> Result<ChunkId, BadChunk> {
        internal_id(object, Digest::of(format!("S3 {} {object}", self.name()).as_bytes()))
    }
}

/// Writes the side chunks of the object `id`, and then runs `commit`, which stores the object. That
/// takes `unstored_bytes` of its quota.
pub async fn save_with<T>(
    files: &Files,
    (id, digest, write): (&ChunkId, Digest, IfPresent),
    unstored_bytes: u64,
    side_chunks: Vec<SideChunk>,
    commit: impl Future<Output = Result<T, Error>>,
) -> S3Result<()> {
    let client = files.client();
    let lacking =
        Kind::ALL.into_iter().filter(|&kind| side_chunks.iter().all(|it| it.kind != kind));
    let denials =
        try_join_all(Vec::from_iter(lacking.map(|kind| deny_draft(files, id, digest, kind))));
    tokio::try_join!(denials, check_room(files, id, unstored_bytes, &side_chunks))
        .map_err(to_s3)?;
    let mut finals = Vec::new();
    let is_hidden = async |kind| {
        S3Result::<bool>::Ok(
            write == IfPresent::Succeed && is_denied(files, id, digest, kind).await?,
        )
    };
    for SideChunk { kind, bytes } in side_chunks {
        let (Ok(name), Ok(final_name)) = (kind.draft_id(id, digest, write), kind.final_id(id))
        else {
            return Err(s3_error!(
                KeyTooLongError,
                "an object with metadata, tags or a checksum other than CRC-32 needs a bucket and \
                 folder of at most 207 bytes together"
            ));
        };
        match files.put_for(id, name.clone(), Hashed::new(bytes.clone())).await {
            Ok(true) => finals.push(Final { kind, name: final_name, bytes, is_drafted: true }),
            // The object keeps what it has, and its bytes alone decide the answer.
            Ok(false) => {}
            Err(Error::Conflict) => finals.push(match client.locate(id.clone()).await {
                Ok(_) if !is_hidden(kind).await? => Final {
                    kind,
                    name: final_name,
                    bytes: client.get(name).await.map_err(to_s3)?,
                    is_drafted: true,
                },
                Ok(_) | Err(Error::NotFound) => {
                    Final { kind, name: final_name, bytes, is_drafted: false }
                }
                Err(error) => return Err(to_s3(error)),
            }),
            Err(error) => return Err(to_s3(error)),
        }
    }
    commit.await.map_err(to_s3)?;
    for Final { kind, name, bytes, is_drafted } in finals {
        match client.put(name, bytes).await.map_err(|it| it.error) {
            Ok(_) | Err(Error::Conflict) => {}
            Err(Error::Sealed | Error::OverQuota) if is_drafted && !is_hidden(kind).await? => {}
            // These would say that nothing was stored.
            Err(refusal @ (Error::Sealed | Error::OverQuota)) => {
                return Err(s3_error!(
                    PreconditionFailed,
                    "the object is stored, but with the metadata of an earlier upload of its \
                     bytes, which cannot be replaced ({refusal})"
                ));
            }
            Err(error) => return Err(to_s3(error)),
        }
    }
    Ok(())
}

/// An object that is there already keeps what it has.
async fn deny_draft(files: &Files, id: &ChunkId, digest: Digest, kind: Kind) -> Result<(), Error> {
    if let Ok(draft) = kind.draft_id(id, digest, IfPresent::Succeed)
        && exists(files, &draft).await?
        && !exists(files, id).await?
    {
        files.put_for(id, kind.denial_id(id, digest)?, Hashed::new(Bytes::new())).await?;
    }
    Ok(())
}

async fn is_denied(files: &Files, id: &ChunkId, digest: Digest, kind: Kind) -> S3Result<bool> {
    async { exists(files, &kind.denial_id(id, digest)?).await }.await.map_err(to_s3)
}

/// A draft cannot be removed, so none is written for an object that its quota is about to refuse.
async fn check_room(
    files: &Files,
    id: &ChunkId,
    unstored_bytes: u64,
    drafts: &[SideChunk],
) -> Result<(), Error> {
    if drafts.is_empty() {
        return Ok(());
    }
    let needed = unstored_bytes + drafts.iter().map(|it| it.bytes.len() as u64).sum::<u64>();
    let is_short = files.client().quotas(id.as_str()).await?.iter().any(|it| {
        id.as_str().starts_with(it.run.prefix())
            && it.quota.bytes.is_some_and(|bytes| it.used_bytes + needed > bytes)
    });
    if is_short && !exists(files, id).await? { Err(Error::OverQuota) } else { Ok(()) }
}

async fn exists(files: &Files, id: &ChunkId) -> Result<bool, Error> {
    match files.client().locate(id.clone()).await {
        Err(Error::NotFound) => Ok(false),
        located => located.map(|_| true),
    }
}

/// For a minority, in which a draft proves nothing, since the final chunk may be out of reach.
pub async fn find_final(files: &Files, file: &FileInfo, kind: Kind) -> Option<Bytes> {
    files.client().with_timeout(MINORITY_PATIENCE).get(kind.final_id(file.id()).ok()?).await.ok()
}

/// `None` only if a majority says that the object has none.
pub async fn load(files: &Files, file: &FileInfo, kind: Kind) -> S3Result<Option<Bytes>> {
    let of_write = |write| kind.draft_id(file.id(), file.digest, write);
    let names =
        [kind.final_id(file.id()), of_write(file.written_with()), of_write(IfPresent::Succeed)];
    // A folder whose name is too long for side chunks can still hold objects.
    let mut names = Vec::from_iter(names.into_iter().flatten());
    names.dedup();
    let reads = join_all(names.clone().into_iter().map(|name| files.client().get(name))).await;
    let first = names.into_iter().zip(reads).find(|(_, read)| *read != Err(Error::NotFound));
    let Some((name, read)) = first else { return Ok(None) };
    if Ok(name) == of_write(IfPresent::Succeed)
        && is_denied(files, file.id(), file.digest, kind).await?
    {
        return Ok(None);
    }
    read.map(Some).map_err(to_s3)
}
