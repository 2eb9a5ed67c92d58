//! The small files in which `tier` keeps what it knows of a rule. They lie in the rule's own archive, so
//! that it needs no disk. Without one, it only takes longer to find out the same again.

use chunkcast_archive::Error::{Missing, Unreadable};
use chunkcast_archive::{Layout, Source, Store};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Error;

const MAX_LEDGER_BYTES: u64 = 16 << 20;

/// One that is missing or damaged is empty.
pub async fn load<T: DeserializeOwned + Default>(store: &Store, key: &str) -> Result<T, Error> {
    match store.read(key, 0..MAX_LEDGER_BYTES, Source::Any).await {
        Err(Missing(_) | Unreadable { .. }) => Ok(T::default()),
        read => Ok(toml::from_str(&String::from_utf8_lossy(&read?.0)).unwrap_or_default()),
    }
}

pub async fn save(
    store: &Store,
    (layout, key): (&Layout, &str),
    ledger: &impl Serialize,
) -> Result<(), Error> {
    let text = toml::to_string(ledger).expect("TOML has all of its types");
    let draft = store.create(layout, key, text.len() as u64, true).await?;
    Ok(draft.append(vec![text.into()]).await?.commit().await?)
}
