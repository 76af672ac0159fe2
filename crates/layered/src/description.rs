//! The numbers that JSON lacks. Python writes them in a store's descriptions all the same, as in an attribute `nodata`.

use bytes::Bytes;

const NUMBERS: [&str; 3] = ["NaN", "Infinity", "-Infinity"];

/// Whether a file, named by its path or by the end of that, describes an array or a group.
pub(crate) fn is_description(file: &str) -> bool {
    file.rsplit('/').next().is_some_and(|name| ["zarr.json", ".zarray", ".zattrs", ".zgroup"].contains(&name))
}

/// With each such number in quotes, as Zarr itself writes a fill value.
pub(crate) fn as_json(description: &[u8]) -> Bytes {
    let (mut json, mut rest, mut is_in_string) = (Vec::new(), description, false);
    while let Some(&byte) = rest.first() {
        let number = NUMBERS.iter().find(|word| !is_in_string && rest.starts_with(word.as_bytes()));
        let length = number.map_or(if byte == b'\\' { rest.len().min(2) } else { 1 }, |word| word.len());
        let quote = number.map(|_| &b'"');
        json.extend(quote.into_iter().chain(&rest[..length]).chain(quote));
        is_in_string ^= byte == b'"';
        rest = &rest[length..];
    }
    json.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_that_json_lacks_are_quoted_and_strings_are_left_alone() {
        let json = as_json(br#"{"a \" NaN": NaN, "b\\": [-Infinity, Infinity, -1], "c": "NaN"}"#);
        assert_eq!(json, r#"{"a \" NaN": "NaN", "b\\": ["-Infinity", "Infinity", -1], "c": "NaN"}"#);
    }
}
