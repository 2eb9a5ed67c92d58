//! TOML's integers are signed, so a cluster's ID is written as it is displayed.

use chunkcast_wire::ClusterId;
use serde::{Deserialize, Deserializer, Serializer, de::Error};

pub fn serialize<S: Serializer>(id: &ClusterId, to: S) -> Result<S::Ok, S::Error> {
    to.collect_str(id)
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<ClusterId, D::Error> {
    u64::from_str_radix(&String::deserialize(from)?, 16)
        .map(ClusterId)
        .map_err(|_| Error::custom("a cluster's ID is 16 hexadecimal digits"))
}
