//! For fuzz tests. Random bytes hardly ever hold an ID, or get past a dozen flags, so they leave most
//! of the larger messages untried.

use postcard::de_flavors::Flavor;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::codec::{decode, encode};

/// Room for the tags of a message and of the request or reply in it.
const TAG_BYTES: usize = 3;

/// Makes a value of `noise` if it can, checks that its encoding decodes, and damages that.
pub fn make_and_damage<T: Serialize + DeserializeOwned>(noise: &[u8]) -> Option<T> {
    let (&[at, damage], noise) = noise.split_first_chunk()?;
    let mut source = postcard::Deserializer::from_flavor(Plausible { noise, taken: 0 });
    let value = T::deserialize(&mut source).ok()?;
    let mut bytes = encode(&value);
    assert_eq!(decode::<T>(&bytes).map(|it| encode(&it)).as_ref(), Ok(&bytes));
    let at = usize::from(at) * bytes.len() / 256;
    drop(decode::<T>(&bytes[..at]));
    *bytes.get_mut(at)? ^= damage;
    drop(decode::<T>(&bytes));
    Some(value)
}

/// Gives letters for a string, and after the first tags mostly 0 or 1, which fit any field.
struct Plausible<'a> {
    noise: &'a [u8],
    taken: usize,
}

impl<'a> Flavor<'a> for Plausible<'a> {
    type Remainder = ();
    type Source = ();

    fn pop(&mut self) -> postcard::Result<u8> {
        let byte = self.noise.get(self.taken).copied().unwrap_or(0);
        self.taken += 1;
        Ok(match byte {
            _ if self.taken == 1 => byte % 64,
            0..128 if self.taken <= TAG_BYTES => byte % 32,
            240.. => byte % 16,
            _ => byte % 2,
        })
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        [b'a'; 64].get(..count).ok_or(postcard::Error::DeserializeUnexpectedEnd)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
