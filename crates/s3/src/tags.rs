//! The tags that a form gives its object.
//!
//! They are kept as XML in a small chunk beside the object. That is written last, so an upload that
//! is refused tags nothing. Like the object, it never changes.

use chunkcast_client::{ChunkId, Error};
use chunkcast_files::{Files, internal_id};
use chunkcast_wire::{BadChunk, Digest};
use s3s::dto::{Tag, Tagging};
use s3s::xml::{Deserialize, Deserializer, Serialize, Serializer};
use s3s::{S3Result, s3_error};

use crate::errors::{refuse_if, to_s3};
use crate::forms::Fields;

pub struct Tags {
    chunk: ChunkId,
    xml: Vec<u8>,
}

fn chunk_for(id: &ChunkId) -> Result<ChunkId, BadChunk> {
    internal_id(id, Digest::of(format!("S3 tags {id}").as_bytes()))
}

fn parse(xml: &[u8]) -> Option<Tagging> {
    let mut reader = Deserializer::new(xml);
    let tagging = Tagging::deserialize(&mut reader).ok()?;
    reader.expect_eof().ok().map(|()| tagging)
}

impl Tags {
    /// Tags that could not be kept are refused here, before the object is stored.
    pub fn of_form(fields: &Fields, id: &ChunkId) -> S3Result<Option<Tags>> {
        let mut given = fields.0.iter().filter(|(name, xml)| name == "tagging" && !xml.is_empty());
        let Some((_, xml)) = given.next() else { return Ok(None) };
        // `s3s` would skip the text in it.
        refuse_if(xml.contains("<![CDATA["), "CDATA in a tagging field")?;
        let tagging = parse(xml.as_bytes()).filter(|_| given.next().is_none());
        refuse_if(tagging.is_none(), "tagging field other than one TagSet")?;
        let Some(mut tagging) = tagging.filter(|it| !it.tag_set.is_empty()) else {
            return Ok(None);
        };
        // The same tags must give the same bytes, or a repeated upload would conflict.
        tagging.tag_set.sort_by(|one, other| one.key.cmp(&other.key));
        if tagging.tag_set.windows(2).any(|pair| pair[0].key == pair[1].key) {
            return Err(s3_error!(InvalidTag, "two tags have one key"));
        }
        let mut xml = Vec::new();
        tagging.serialize(&mut Serializer::new(&mut xml)).map_err(|_| s3_error!(InvalidTag))?;
        // `s3s` does not escape it, so a client would read a line feed.
        refuse_if(xml.contains(&b'\r'), "carriage return in a tag")?;
        Ok(Some(Tags { chunk: chunk_for(id).map_err(|why| to_s3(why.into()))?, xml }))
    }

    /// If the object has other tags already, that is a conflict.
    pub async fn save(self, files: &Files) -> S3Result<()> {
        files.client().put(self.chunk, self.xml).await.map(drop).map_err(|it| to_s3(it.error))
    }

    pub async fn load(files: &Files, id: &ChunkId) -> S3Result<Vec<Tag>> {
        let Ok(chunk) = chunk_for(id) else { return Ok(Vec::new()) };
        match files.client().get(chunk).await {
            Ok(xml) => parse(&xml)
                .map(|tagging| tagging.tag_set)
                .ok_or_else(|| s3_error!(InternalError, "the object's tags are malformed")),
            Err(Error::NotFound) => Ok(Vec::new()),
            Err(error) => Err(to_s3(error)),
        }
    }
}
