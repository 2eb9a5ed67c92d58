//! The small hidden chunks beside an object, which hold its metadata, attributes and tags.
//!
//! They are written before the object, so an object that is acknowledged has them, and an upload whose
//! side chunk is refused stores no object. Their names hold the object's digest, and the token of a
//! conditional write, so an upload that loses its key to another tells nothing about the winner.
//!
//! Such a *draft* may be left from an upload of the same bytes that failed, or is still under way. An
//! upload that brings something else, or nothing, *revises* it, and readers take the last revision. An
//! empty one stands for none. What a reader has seen must stay, so the upload first writes a *challenge*,
//! and revises only if the object is still absent after that. A reader who finds a challenge with no
//! revision cannot know which way it goes, and settles it by repeating what stands.
//!
//! Once the object is stored, each upload copies what readers see to a *final* chunk, whose name holds
//! only the object's ID. They prefer that. Earlier releases kept metadata and tags only there.

use std::time::Duration;

use chunkcast_client::{Bytes, ChunkId, Error, Hashed};
use chunkcast_files::{FileInfo, Files, IfPresent, internal_id};
use chunkcast_wire::{BadChunk, Digest, Wait};
use futures_util::future::{join_all, try_join_all};
use s3s::{S3Error, S3Result, s3_error};

use crate::errors::to_s3;

/// How long a read in a minority looks for a chunk that may not exist.
const MINORITY_PATIENCE: Duration = Duration::from_secs(2);
/// For the note of a conditional write's token.
const NOTE_PATIENCE: Duration = Duration::from_secs(5);
/// Of one draft. Each takes a further upload of the same bytes to the same key, before any succeeds.
const MAX_REVISIONS: u32 = 256;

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

/// One version of the draft that the unconditional uploads of some bytes share.
#[derive(Clone, Copy)]
struct Revision<'a> {
    object: &'a ChunkId,
    digest: Digest,
    kind: Kind,
    /// That of the draft itself is 0.
    number: u32,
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

    fn final_id(self, object: &ChunkId) -> Result<ChunkId, BadChunk> {
        internal_id(object, Digest::of(format!("S3 {} {object}", self.name()).as_bytes()))
    }
}

impl Revision<'_> {
    fn next(self) -> Result<Self, Error> {
        let number = self.number + 1;
        (number <= MAX_REVISIONS).then_some(Revision { number, ..self }).ok_or(Error::Busy)
    }

    fn id(self) -> Result<ChunkId, BadChunk> {
        match self.number {
            0 => self.kind.draft_id(self.object, self.digest, IfPresent::Succeed),
            1 => self.id_of("no"),
            number => self.id_of(&format!("revision {number}")),
        }
    }

    fn challenge_id(self) -> Result<ChunkId, BadChunk> {
        self.id_of(&format!("challenge {}", self.number))
    }

    fn id_of(self, role: &str) -> Result<ChunkId, BadChunk> {
        let name = format!("S3 {role} {} {} {}", self.kind.name(), self.digest, self.object);
        internal_id(self.object, Digest::of(name.as_bytes()))
    }

    /// Has `wanted` follow this one, which has the bytes `standing`, unless the object is stored first.
    async fn revise(
        mut self,
        files: &Files,
        mut standing: Bytes,
        wanted: Bytes,
    ) -> Result<(), Error> {
        loop {
            let next = self.next()?;
            if let Some(later) = read(files, next.id()?).await? {
                (self, standing) = (next, later);
                continue;
            }
            if standing == wanted || exists(files, self.object).await? {
                return Ok(());
            }
            files.put_for(self.object, next.challenge_id()?, Hashed::new(Bytes::new())).await?;
            let bytes = if exists(files, self.object).await? { &standing } else { &wanted };
            match files.put_for(self.object, next.id()?, Hashed::new(bytes.clone())).await {
                Err(Error::Conflict) => {}
                stored => return stored.map(drop),
            }
        }
    }

    /// The bytes of the last one, if this has the bytes `standing`. The object must be stored.
    async fn last(mut self, files: &Files, mut standing: Bytes) -> Result<Bytes, Error> {
        while let Ok(next) = self.next() {
            if let Some(later) = read(files, next.id()?).await? {
                (self, standing) = (next, later);
                continue;
            }
            if !exists(files, &next.challenge_id()?).await? {
                break;
            }
            match files.client().put(next.id()?, standing.clone()).await.map_err(|it| it.error) {
                Ok(_) | Err(Error::Conflict) => {}
                // No revision can come any more.
                Err(Error::Sealed) => break,
                // The challenger, or a reader with more rights, must settle it.
                Err(Error::Denied | Error::OverQuota) if exists(files, &next.id()?).await? => {}
                Err(Error::Denied | Error::OverQuota) => return Err(Error::Busy),
                Err(error) => return Err(error),
            }
        }
        Ok(standing)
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
    let draft = |kind| Revision { object: id, digest, kind, number: 0 };
    let lacking =
        Kind::ALL.into_iter().filter(|&kind| side_chunks.iter().all(|it| it.kind != kind));
    let emptied = try_join_all(Vec::from_iter(lacking.map(|kind| empty(files, draft(kind)))));
    tokio::try_join!(emptied, check_room(files, id, unstored_bytes, &side_chunks))
        .map_err(to_s3)?;
    let mut finals = Vec::new();
    for SideChunk { kind, bytes } in side_chunks {
        let (Ok(name), Ok(final_name)) = (kind.draft_id(id, digest, write), kind.final_id(id))
        else {
            return Err(s3_error!(
                KeyTooLongError,
                "an object with metadata, tags or a checksum other than CRC-32 needs a bucket and \
                 folder of at most 207 bytes together"
            ));
        };
        let standing = match files.put_for(id, name.clone(), Hashed::new(bytes.clone())).await {
            Ok(true) => Some(bytes.clone()),
            // The object is stored, and its checksums follow from its bytes.
            Ok(false) if kind == Kind::Attributes => continue,
            Ok(false) => None,
            Err(Error::Conflict) => Some(files.client().get(name).await.map_err(to_s3)?),
            Err(error) => return Err(to_s3(error)),
        };
        if let Some(standing) = standing.filter(|_| write == IfPresent::Succeed) {
            draft(kind).revise(files, standing, bytes.clone()).await.map_err(to_s3)?;
        }
        finals.push((kind, final_name, bytes));
    }
    commit.await.map_err(to_s3)?;
    if let IfPresent::Conflict { token } = write {
        // The object is stored either way, and its writer must hear that it has won.
        let briefly = Files::new(files.client().with_timeout(NOTE_PATIENCE));
        if let Err(error) = briefly.note_token(id, token).await {
            tracing::debug!(%error, %id, "a lost manifest of this object could not be mended");
        }
    }
    if finals.is_empty() {
        return Ok(());
    }
    let file = files.locate(id.clone()).await.map_err(to_s3)?;
    for (kind, name, own) in finals {
        let shown = load(files, &file, kind).await.map_err(to_s3)?;
        let is_shown = shown.is_some();
        match files.client().put(name, shown.unwrap_or(own)).await.map_err(|it| it.error) {
            Ok(_) | Err(Error::Conflict) => {}
            Err(Error::Sealed | Error::OverQuota) if is_shown => {}
            Err(Error::Sealed | Error::OverQuota) => return Err(cannot_be_added()),
            Err(error) => return Err(to_s3(error)),
        }
    }
    Ok(())
}

/// `Sealed` or `QuotaExceeded` would say that nothing is stored.
pub fn cannot_be_added() -> S3Error {
    s3_error!(
        PreconditionFailed,
        "the object is stored already with no metadata, and a seal or a quota bars adding any"
    )
}

/// For an upload that has nothing of this kind.
async fn empty(files: &Files, draft: Revision<'_>) -> Result<(), Error> {
    let Ok(name) = draft.id() else { return Ok(()) };
    if !exists(files, &name).await? || exists(files, draft.object).await? {
        return Ok(());
    }
    draft.revise(files, files.client().get(name).await?, Bytes::new()).await
}

async fn read(files: &Files, id: ChunkId) -> Result<Option<Bytes>, Error> {
    match files.client().get(id).await {
        Err(Error::NotFound) => Ok(None),
        read => read.map(Some),
    }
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
    files.client().exists(id.clone()).await
}

/// For a minority, in which a draft proves nothing, since the final chunk may be out of reach.
pub async fn find_final(files: &Files, file: &FileInfo, kind: Kind) -> Option<Bytes> {
    files.client().with_timeout(MINORITY_PATIENCE).get(kind.final_id(file.id()).ok()?).await.ok()
}

/// Whether the log knows of no such chunk but cannot deny it, as in a run that `recover` has left in doubt.
pub fn is_in_doubt(loaded: &Result<Option<Bytes>, Error>) -> bool {
    matches!(loaded, Err(Error::Waiting(wait)) if *wait != Wait::Archive)
}

/// `None` only if a majority says that the object has none.
pub async fn load(files: &Files, file: &FileInfo, kind: Kind) -> Result<Option<Bytes>, Error> {
    let of_write = |write| kind.draft_id(file.id(), file.digest, write);
    let names =
        [kind.final_id(file.id()), of_write(file.written_with()), of_write(IfPresent::Succeed)];
    // A folder whose name is too long for side chunks can still hold objects.
    let mut names = Vec::from_iter(names.into_iter().flatten());
    names.dedup();
    let reads = join_all(names.clone().into_iter().map(|name| files.client().get(name))).await;
    let first = names.into_iter().zip(reads).find(|(_, read)| *read != Err(Error::NotFound));
    let Some((name, read)) = first else { return Ok(None) };
    let mut bytes = read?;
    if Ok(name) == of_write(IfPresent::Succeed) {
        let draft = Revision { object: file.id(), digest: file.digest, kind, number: 0 };
        bytes = draft.last(files, bytes).await?;
    }
    Ok(Some(bytes).filter(|it| !it.is_empty()))
}
