//! `terms.npz`, which makes a system nonlinear: the `kind`'s name, and the rows' `numbers` with their `starts`.

use std::{fs::File, io};

use bytes::Bytes;

use super::npz::{Archive, write_members};
use crate::{
    Result, Slab,
    kind::{self, Listed, Terms},
};

pub(crate) fn read(bytes: Bytes, threads: usize) -> Result<Terms> {
    let archive = Archive::open(bytes, &["kind", "starts", "numbers"], "numpy.savez", threads)?;
    let starts = archive.indices("starts")?.to_starts(threads)?;
    let numbers = archive.get("numbers")?.flattened()?.to_values(threads)?;
    Ok(Terms::new(
        kind::named(&archive.word("kind")?)?,
        Slab::from_bytes(starts.bytes().clone()).expect("they are whole numbers"),
        Slab::from_bytes(numbers.bytes().clone()).expect("they are whole numbers"),
    ))
}

pub(crate) fn write(terms: &Terms, file: File) -> io::Result<()> {
    let (kind, Listed { starts, numbers }) = (terms.kind, terms.listed());
    let members: [(&str, &str, &[u64], &[u8]); 3] = [
        ("kind", &format!("|S{}", kind.name().len()), &[], kind.name().as_bytes()),
        ("starts", "<i8", &[starts.len() as u64], starts.bytes()),
        ("numbers", "<f8", &[numbers.len() as u64], numbers.bytes()),
    ];
    write_members(&members, file)
}
