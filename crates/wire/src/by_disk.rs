//! How an array with a value for each of a server's disks is encoded.
//!
//! Stored maps and accounts have exactly [`FEW_DISKS`] values and no length, and a server with no more
//! disks is still written so. Each value starts with a 32-bit number, which postcard writes as it would
//! a 64-bit one. The first value's upper half says how many further values follow.

use std::fmt;
use std::marker::PhantomData;

use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserializer, Serialize, Serializer};

use crate::{FEW_DISKS, Incarnation, MAX_DISKS, Mark};

pub trait OfDisk: Copy + Default + PartialEq + Serialize + DeserializeOwned {
    /// The same with a 64-bit number first.
    type Widened: Serialize + DeserializeOwned;
    fn widen(self, upper: u32) -> Self::Widened;
    fn split(widened: Self::Widened) -> (Self, u32);
}

impl OfDisk for Incarnation {
    type Widened = u64;

    fn widen(self, upper: u32) -> u64 {
        u64::from(upper) << 32 | u64::from(self)
    }

    fn split(widened: u64) -> (Incarnation, u32) {
        (widened as u32, (widened >> 32) as u32)
    }
}

impl OfDisk for Mark {
    type Widened = (u64, u64);

    fn widen(self, upper: u32) -> (u64, u64) {
        (self.session.widen(upper), self.writes)
    }

    fn split((widened, writes): (u64, u64)) -> (Mark, u32) {
        let (session, upper) = u32::split(widened);
        (Mark { session, writes }, upper)
    }
}

pub fn serialize<T: OfDisk, S: Serializer>(all: &[T; MAX_DISKS], to: S) -> Result<S::Ok, S::Error> {
    let further =
        all[FEW_DISKS..].iter().rposition(|it| *it != T::default()).map_or(0, |at| at + 1);
    let mut tuple = to.serialize_tuple(FEW_DISKS + further)?;
    tuple.serialize_element(&all[0].widen(further as u32))?;
    all[1..FEW_DISKS + further].iter().try_for_each(|value| tuple.serialize_element(value))?;
    tuple.end()
}

pub fn deserialize<'a, T: OfDisk, D: Deserializer<'a>>(
    from: D,
) -> Result<[T; MAX_DISKS], D::Error> {
    from.deserialize_tuple(MAX_DISKS, Values(PhantomData))
}

struct Values<T>(PhantomData<T>);

impl<'a, T: OfDisk> Visitor<'a> for Values<T> {
    type Value = [T; MAX_DISKS];

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a value for each of {FEW_DISKS} to {MAX_DISKS} disks")
    }

    fn visit_seq<A: SeqAccess<'a>>(self, mut values: A) -> Result<Self::Value, A::Error> {
        let wrong = |count| A::Error::invalid_length(count, &self);
        let (first, further) = T::split(values.next_element()?.ok_or_else(|| wrong(0))?);
        let (mut all, count) = ([T::default(); MAX_DISKS], FEW_DISKS + further as usize);
        all[0] = first;
        for value in all.get_mut(1..count).ok_or_else(|| wrong(count))? {
            *value = values.next_element()?.ok_or_else(|| wrong(count))?;
        }
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Incarnations, Marks, codec};

    #[test]
    fn few_disks_keep_their_stored_bytes_and_more_come_back_whole() {
        for count in [0, 1, FEW_DISKS, FEW_DISKS + 1, 44, MAX_DISKS] {
            let numbers =
                std::array::from_fn(|at| if at < count { u32::MAX - at as u32 } else { 0 });
            let marks = numbers.map(|session| Mark { session, writes: u64::from(session) << 20 });
            let all = (Incarnations(numbers), Marks(marks), 7_u8);
            let bytes = codec::encode(&all);
            assert_eq!(codec::decode(&bytes).ok(), Some(all));
            let old =
                (numbers.first_chunk::<16>().unwrap(), marks.first_chunk::<16>().unwrap(), 7_u8);
            assert_eq!(bytes == codec::encode(&old), count <= FEW_DISKS);
        }
    }

    #[test]
    fn too_many_disks_are_refused() {
        let bytes = [codec::encode(&(49_u64 << 32)), vec![0; 64]].concat();
        assert!(codec::decode::<Incarnations>(&bytes).is_err());
    }
}
