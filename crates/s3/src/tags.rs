//! The tags that a form gives its object.

use chunkcast_client::{Bytes, Error};
use chunkcast_files::{FileInfo, Files};
use s3s::dto::{Tag, Tagging};
use s3s::xml::{Deserialize, Deserializer, Serialize, Serializer};
use s3s::{S3Result, s3_error};

use crate::errors::{refuse_if, to_s3};
use crate::forms::Fields;
use crate::side_chunks::{self, Kind, SideChunk};

/// As the XML that is stored.
pub struct Tags(Bytes);

fn parse(xml: &[u8]) -> Option<Tagging> {
    let mut reader = Deserializer::new(xml);
    let tagging = Tagging::deserialize(&mut reader).ok()?;
    reader.expect_eof().ok().map(|()| tagging)
}

impl Tags {
    /// Tags that could not be kept are refused here, before the object is stored.
    pub fn of_form(fields: &Fields) -> S3Result<Option<Tags>> {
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
        Ok(Some(Tags(xml.into())))
    }

    pub fn to_side_chunk(&self) -> SideChunk {
        SideChunk { kind: Kind::Tags, bytes: self.0.clone() }
    }

    /// If the object had other tags before their upload, that is a conflict.
    pub async fn check_are_kept(&self, files: &Files, file: &FileInfo) -> S3Result<()> {
        let kept = side_chunks::load(files, file, Kind::Tags).await.map_err(to_s3)?;
        if kept.as_ref() == Some(&self.0) { Ok(()) } else { Err(to_s3(Error::Conflict)) }
    }

    pub async fn load(files: &Files, file: &FileInfo) -> S3Result<Vec<Tag>> {
        let Some(xml) = side_chunks::load(files, file, Kind::Tags).await.map_err(to_s3)? else {
            return Ok(Vec::new());
        };
        parse(&xml)
            .map(|tagging| tagging.tag_set)
            .ok_or_else(|| s3_error!(InternalError, "the object's tags are malformed"))
    }
}
