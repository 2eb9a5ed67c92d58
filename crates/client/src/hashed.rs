use bytes::Bytes;
use chunkcast_wire::Digest;

/// Bytes with their digest. A caller that needs the digest itself passes this to
/// [`Client::put_hashed`](crate::Client::put_hashed), so that they are hashed once.
#[derive(Clone, Debug)]
pub struct Hashed {
    pub(crate) bytes: Bytes,
    pub(crate) digest: Digest,
}

impl Hashed {
    pub fn new(bytes: impl Into<Bytes>) -> Hashed {
        let bytes = bytes.into();
        Hashed { digest: Digest::of(&bytes), bytes }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }
}
