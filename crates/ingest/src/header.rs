//! What a message of either stream says about where it belongs.

#[derive(Debug, PartialEq, Eq)]
pub struct Header {
    /// Both of the series' IDs. A detector counts from 1 again when it restarts, and a simulator
    /// gives every series the same unique ID, so neither is enough alone.
    pub series: String,
    /// False for Stream V1, which has only the number.
    pub is_unique: bool,
    pub kind: Kind,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Kind {
    Start { images: Option<u64> },
    Image { index: u64 },
    End,
}

#[derive(Debug, thiserror::Error)]
pub enum Malformed {
    #[error("it is not a valid CBOR map: {0}")]
    Cbor(#[from] minicbor::decode::Error),
    #[error("its first part is not that of a Stream V1 message: {0}")]
    Json(#[from] serde_json::Error),
    #[error("it has no `{0}`")]
    Lacks(&'static str),
    #[error("its type is none of start, image and end")]
    UnknownType,
    #[error("more bytes follow its end")]
    TrailingBytes,
}
