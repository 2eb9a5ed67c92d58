//! The guard on a version's formats: tests write out how types are encoded, and compare that with `formats/`.
//!
//! The codec has no field tags, so any change to a field or a variant changes the meaning of bytes. Samples would
//! show that only where they reach. This asks each type's `Deserialize` what it expects, in all its variants.

use std::collections::BTreeSet;
use std::path::Path;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::de::value::Error;
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, IntoDeserializer, MapAccess,
    SeqAccess, VariantAccess, Visitor,
};

use crate::Build;

/// Each takes a random variant of every enum on its way.
const MAX_WALKS: usize = 1_000_000;
const REWRITE: &str = "CHUNKCAST_REWRITE_FORMATS";

pub struct Layout {
    lines: BTreeSet<String>,
    /// The variants of the enums that have been met, and those among them that have a line.
    met: BTreeSet<String>,
    walked: BTreeSet<String>,
    /// The types of the values that have been read, and that no line has taken yet.
    read: Vec<String>,
    rng: SmallRng,
}

impl Default for Layout {
    fn default() -> Layout {
        let (lines, met, walked) = Default::default();
        Layout { lines, met, walked, read: Vec::new(), rng: SmallRng::seed_from_u64(0) }
    }
}

impl Layout {
    /// Adds `T`, and every type within it.
    pub fn of<T: DeserializeOwned>(mut self, role: &str) -> Layout {
        let mut error = None;
        for _ in 0..MAX_WALKS {
            self.read.clear();
            match T::deserialize(&mut self) {
                Ok(_) if self.met.len() == self.walked.len() => {
                    self.lines.insert(format!("# {role}: {}", self.read.join(", ")));
                    return self;
                }
                result => error = result.err().or(error),
            }
        }
        let missed = Vec::from_iter(self.met.difference(&self.walked));
        panic!("no walk through {role} ends, or reaches {missed:?}: {error:?}");
    }

    /// Adds bytes that are put together by hand.
    pub fn sample(mut self, role: &str, bytes: &[u8]) -> Layout {
        let hex = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
        self.lines.insert(format!("# {role}: {hex}"));
        self
    }

    /// Panics unless the newest version's file of this name says the same, and the oldest's says nothing else.
    pub fn check(self, name: &str) {
        let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
        let oldest = format!("formats/version-{}/{name}", Build::own().oldest);
        for line in std::fs::read_to_string(root.join(&oldest)).unwrap().lines() {
            assert!(self.lines.contains(line), "{oldest} is frozen, so append in place of\n{line}");
        }
        let folder = format!("formats/version-{}", Build::own().newest);
        let full = root.join(&folder);
        let (path, is_released) = (full.join(name), full.join("RELEASED").exists());
        if std::env::var_os(REWRITE).is_some() && !is_released {
            let text = String::from_iter(self.lines.iter().map(|line| format!("{line}\n")));
            std::fs::create_dir_all(full).and_then(|()| std::fs::write(&path, text)).unwrap();
        }
        let frozen = std::fs::read_to_string(path).unwrap_or_default();
        let frozen = BTreeSet::from_iter(frozen.lines().map(String::from));
        let show = |line| format!("{} {line}\n", if frozen.contains(line) { '-' } else { '+' });
        let changes = String::from_iter(frozen.symmetric_difference(&self.lines).map(show));
        let remedy = match is_released {
            true => "it is released, so add a version as docs/internals/versions.md says",
            false => "it is not released yet, so run scripts/rewrite-formats if that is meant",
        };
        assert!(changes.is_empty(), "{folder}/{name} has changed; {remedy}\n{changes}");
    }

    /// Returns the types of all that `visit` has read, too.
    fn within<T>(
        &mut self,
        visit: impl FnOnce(&mut Layout) -> Result<T, Error>,
    ) -> Result<(T, Vec<String>), Error> {
        let earlier = self.read.len();
        Ok((visit(self)?, self.read.split_off(earlier)))
    }

    fn unnamed<T>(
        &mut self,
        kind: &str,
        visit: impl FnOnce(&mut Layout) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (value, parts) = self.within(visit)?;
        let text = match &parts[..] {
            [first, _, _, ..] if parts.iter().all(|it| it == first) => {
                format!("{kind}[{first}; {}]", parts.len())
            }
            _ => format!("{kind}({})", parts.join(", ")),
        };
        self.read.push(text);
        Ok(value)
    }

    fn named<T>(
        &mut self,
        name: &str,
        fields: &[&str],
        visit: impl FnOnce(&mut Layout) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (value, mut parts) = self.within(visit)?;
        parts.iter_mut().zip(fields).for_each(|(part, field)| *part = format!("{field}: {part}"));
        self.lines.insert(format!("{name}({})", parts.join(", ")));
        self.read.push(name.into());
        Ok(value)
    }
}

/// Gives each visitor a value that every type of ours accepts.
macro_rules! plain {
    ($($method:ident $visit:ident $value:expr,)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.read.push(stringify!($visit)["visit_".len()..].into());
            visitor.$visit($value)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Layout {
    type Error = Error;

    plain! {
        deserialize_bool visit_bool true,
        deserialize_u8 visit_u8 1,
        deserialize_u16 visit_u16 1,
        deserialize_u32 visit_u32 1,
        deserialize_u64 visit_u64 1,
        deserialize_u128 visit_u128 1,
        deserialize_i8 visit_i8 1,
        deserialize_i16 visit_i16 1,
        deserialize_i32 visit_i32 1,
        deserialize_i64 visit_i64 1,
        deserialize_f32 visit_f32 1.0,
        deserialize_f64 visit_f64 1.0,
        deserialize_str visit_str "a/",
        deserialize_string visit_str "a/",
        deserialize_bytes visit_bytes b"a/",
        deserialize_byte_buf visit_bytes b"a/",
    }

    serde::forward_to_deserialize_any!(char identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(serde::de::Error::custom("no format has such a value"))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.unnamed("", |_| visitor.visit_unit())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.unnamed("Option", |it| visitor.visit_some(it))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.unnamed("List", |it| visitor.visit_seq(Items(it, 1)))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.unnamed("Map", |it| visitor.visit_map(Items(it, 1)))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.unnamed("", |it| visitor.visit_seq(Items(it, len)))
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, &[], |_| visitor.visit_unit())
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, &[], |it| visitor.visit_newtype_struct(it))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, &[], |it| visitor.visit_seq(Items(it, len)))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(name, fields, |it| visitor.visit_seq(Items(it, fields.len())))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let title = |tag: usize| format!("{name} {tag:02} {}", variants[tag]);
        if !self.met.contains(&title(variants.len() - 1)) {
            self.met.extend((0..variants.len()).map(title));
        }
        let tag = self.rng.random_range(0..variants.len());
        let (value, _) = self.within(|it| visitor.visit_enum(Variant(it, tag, title(tag))))?;
        self.walked.insert(title(tag));
        self.read.push(name.into());
        Ok(value)
    }
}

/// So many more elements or pairs.
struct Items<'a>(&'a mut Layout, usize);

impl<'de> SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

/// Its tag, and the beginning of its line.
struct Variant<'a>(&'a mut Layout, usize, String);

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize((self.1 as u32).into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.0.named(&self.2, &[], |_| Ok(()))
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        self.0.named(&self.2, &[], |it| seed.deserialize(it))
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.named(&self.2, &[], |it| visitor.visit_seq(Items(it, len)))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.0.named(&self.2, fields, |it| visitor.visit_seq(Items(it, fields.len())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::{Header, Kind, SealerId};
    use crate::{ChunkList, Control, Grant, Hops, KeyId, Message, Stamp, TransferId, Voucher};

    #[test]
    fn the_wires_formats_are_frozen() {
        let (to, from) = ("239.1.2.3:7000".parse().unwrap(), "10.0.0.9:41000".parse().unwrap());
        let header = Header {
            key: KeyId(1),
            sealer: SealerId([2; 8]),
            count: 3,
            stamp: 4,
            transfer: TransferId(5),
            index: 6,
            sent: Stamp(7),
            late_us: 8,
            hops: Hops::of(2),
            ..Header::new(Kind::Repair, to, from)
        };
        let layout = Layout::default().sample("a datagram's header", &header.encode());
        layout
            .of::<Control>("a datagram")
            .of::<ChunkList>("the end of an offer that names no chunk")
            .of::<Message>("a frame")
            .of::<Grant>("a limited key's grant")
            .of::<Voucher>("a receipt's voucher")
            .check("wire.txt");
    }
}
