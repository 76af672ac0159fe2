//! A name that promises a format gets that format, or is refused before any work is done.

use std::path::Path;

use crate::exit::{Failure, Result};

/// What follows the last dot, if that could name a format. The ends of `run-0.5` and `heads.2027-01-04` could not.
fn format_of(path: &Path) -> Option<String> {
    let end = path.extension()?.to_str()?.to_ascii_lowercase();
    let is_word = end.len() <= 8 && end.bytes().all(|it| it.is_ascii_alphanumeric());
    (is_word && !end.bytes().all(|it| it.is_ascii_digit())).then_some(end)
}

/// For what will be written in the format that has this extension.
pub fn check_extension(path: &Path, extension: &str) -> Result<()> {
    match format_of(path).filter(|asked| asked != extension) {
        Some(asked) => Err(Failure::bad_input(format!(
            "cannot write {} as .{asked}: this writes .{extension}, so give a name that ends in that",
            path.display()
        ))),
        None => Ok(()),
    }
}

/// For a folder that will get NumPy's files. A name that is plainly a folder's may have any dots, unless it is a store's.
pub fn check_folder_name(path: &Path) -> Result<()> {
    let is_folder = path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/");
    match format_of(path).filter(|asked| !is_folder || asked == "zarr") {
        Some(asked) => Err(Failure::bad_input(format!(
            "cannot write {} as .{asked}: this writes a folder of NumPy's files, so give a name such as {}/",
            path.display(),
            path.with_extension("").display()
        ))),
        None => Ok(()),
    }
}
