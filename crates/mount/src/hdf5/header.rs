//! The first block of the file: the superblock, three groups, and the dataset `/entry/data/data`.
//!
//! The structures are those of the HDF5 File Format Specification, in versions that HDF5 1.8 reads.

use super::{HEADER_BYTES, Layout, NOWHERE};
use crate::form::{Codec, Form, Number};

/// The superblock and each group have so many bytes, and the dataset has the rest.
const OBJECT_BYTES: u64 = 512;

const DATASPACE: u16 = 1;
const LINK_INFO: u16 = 2;
const DATATYPE: u16 = 3;
const FILL_VALUE: u16 = 5;
const LINK: u16 = 6;
const DATA_LAYOUT: u16 = 8;
const GROUP_INFO: u16 = 10;
const FILTERS: u16 = 11;
const ATTRIBUTE: u16 = 12;

const BITSHUFFLE_FILTER: u16 = 32008;
const BITSHUFFLE_WITH_LZ4: u32 = 2;
const LZ4_FILTER: u16 = 32004;

type Message = (u16, Vec<u8>);

pub fn encode(layout: &Layout) -> Vec<u8> {
    let objects = [
        superblock(layout.size),
        group(&[("default", "entry")], "entry", 2),
        group(&[("NX_class", "NXentry"), ("default", "data")], "data", 3),
        group(&[("NX_class", "NXdata"), ("signal", "data")], "data", 4),
        dataset(layout),
    ];
    let mut header = Vec::new();
    for (number, object) in (0..).zip(objects) {
        assert!(header.len() as u64 <= number * OBJECT_BYTES, "the groups have fixed sizes");
        header.resize((number * OBJECT_BYTES) as usize, 0);
        header.extend(object);
    }
    assert!(header.len() as u64 <= HEADER_BYTES, "a form has few dimensions");
    header
}

fn halves(numbers: &[u16]) -> Vec<u8> {
    numbers.iter().flat_map(|it| it.to_le_bytes()).collect()
}

fn words(numbers: &[u32]) -> Vec<u8> {
    numbers.iter().flat_map(|it| it.to_le_bytes()).collect()
}

fn longs(numbers: &[u64]) -> Vec<u8> {
    numbers.iter().flat_map(|it| it.to_le_bytes()).collect()
}

fn padded(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.resize(bytes.len().next_multiple_of(8), 0);
    bytes
}

fn text(text: &str) -> Vec<u8> {
    [text.as_bytes(), &[0]].concat()
}

fn superblock(file_bytes: u64) -> Vec<u8> {
    let versions_and_sizes = [0, 0, 0, 0, 0, 8, 8, 0];
    let fan_outs_and_flags = halves(&[4, 16, 0, 0]);
    let addresses = longs(&[0, NOWHERE, file_bytes, NOWHERE]);
    let root = longs(&[0, OBJECT_BYTES, 0, 0, 0]);
    [&b"\x89HDF\r\n\x1a\n"[..], &versions_and_sizes, &fan_outs_and_flags, &addresses, &root]
        .concat()
}

fn object(messages: Vec<Message>) -> Vec<u8> {
    let count = messages.len() as u16;
    let framed = |(kind, data): Message| {
        let data = padded(data);
        [halves(&[kind, data.len() as u16, 0, 0]), data].concat()
    };
    let body = Vec::from_iter(messages.into_iter().flat_map(framed));
    let (version, references) = (1, 1);
    [halves(&[version, count]), words(&[references, body.len() as u32, 0]), body].concat()
}

/// A group whose one member is the object of this number.
fn group(attributes: &[(&str, &str)], member: &str, number: u64) -> Vec<u8> {
    let link = [&[1, 0, member.len() as u8], member.as_bytes(), &longs(&[number * OBJECT_BYTES])];
    let mut messages = vec![
        (LINK_INFO, [vec![0, 0], longs(&[NOWHERE, NOWHERE])].concat()),
        (GROUP_INFO, vec![0, 0]),
        (LINK, link.concat()),
    ];
    messages.extend(attributes.iter().map(|(name, value)| attribute(name, value)));
    object(messages)
}

fn attribute(name: &str, value: &str) -> Message {
    let (name, value) = (text(name), text(value));
    let string = [vec![0x13, 0, 0, 0], words(&[value.len() as u32])].concat();
    let scalar = padded(vec![1]);
    let sizes = halves(&[1, name.len() as u16, string.len() as u16, scalar.len() as u16]);
    (ATTRIBUTE, [sizes, padded(name), string, scalar, value].concat())
}

fn dataset(layout: &Layout) -> Vec<u8> {
    let Layout { form, frames, modules, .. } = layout;
    let outer = if *modules > 1 { vec![*frames, *modules] } else { vec![*frames] };
    let shape = [&outer[..], &form.shape].concat();
    // A dataset with no frame must be able to hold one chunk.
    let largest = Vec::from_iter(shape.iter().map(|&it| it.max(1)));
    let rank = shape.len() as u8;
    let chunk = outer.iter().map(|_| 1).chain(form.shape.iter().map(|&it| it as u32));
    let chunk = Vec::from_iter(chunk.chain([form.pixel_bytes.into()]));
    let root = layout.levels.last().map_or(NOWHERE, |it| it.at);
    let mut messages = vec![
        (DATASPACE, [padded(vec![1, rank, 1]), longs(&shape), longs(&largest)].concat()),
        (DATATYPE, datatype(form)),
        (FILL_VALUE, vec![2, 3, 2, 1, 0, 0, 0, 0]),
        (DATA_LAYOUT, [vec![3, 2, rank + 1], longs(&[root]), words(&chunk)].concat()),
    ];
    messages.extend(filter(form));
    object(messages)
}

fn datatype(form: &Form) -> Vec<u8> {
    let bits = 8 * form.pixel_bytes;
    let size = [words(&[form.pixel_bytes.into()]), halves(&[0, bits.into()])].concat();
    match form.number {
        Number::Unsigned => [vec![0x10, 0, 0, 0], size].concat(),
        Number::Signed => [vec![0x10, 8, 0, 0], size].concat(),
        Number::Float => {
            let exponent = match bits {
                16 => 5,
                32 => 8,
                _ => 11,
            };
            let (mantissa, bias) = (bits - 1 - exponent, (1 << (exponent - 1)) - 1);
            let fields = vec![mantissa, exponent, 0, mantissa];
            [vec![0x11, 0x20, bits - 1, 0], size, fields, words(&[bias])].concat()
        }
    }
}

fn filter(form: &Form) -> Option<Message> {
    let (id, name, options) = match form.codec {
        Codec::Raw => return None,
        // The options are the filter's version, the size of a pixel, that of a block, and the compressor.
        Codec::BitshuffleLz4 => {
            let options = vec![0, 4, form.pixel_bytes.into(), 0, BITSHUFFLE_WITH_LZ4];
            (BITSHUFFLE_FILTER, "bitshuffle", options)
        }
        Codec::Lz4 => (LZ4_FILTER, "lz4", vec![0]),
    };
    let name = padded(text(name));
    let head = halves(&[id, name.len() as u16, 0, options.len() as u16]);
    Some((FILTERS, [padded(vec![1, 1]), head, name, words(&options)].concat()))
}
