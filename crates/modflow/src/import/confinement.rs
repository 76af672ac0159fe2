//! Keeps MODFLOW from changing any file outside one folder, whatever its input names.
//!
//! Nothing here reads that input. MODFLOW, its Fortran runtime and any NetCDF library reach files through the C library,
//! so we [redirect] their calls, and judge each path as the kernel would resolve it. That needs nothing of
//! the kernel itself. A file outside is swapped for a decoy, so that MODFLOW goes on and we can refuse in our own words.

use std::{
    ffi::{CStr, CString, OsStr, c_char, c_int, c_void},
    fs, io,
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::{Path, PathBuf},
    sync::OnceLock,
};

use crate::{Error, Library, Result, interruption, redirect};

static ROOT: OnceLock<PathBuf> = OnceLock::new();
/// The first file outside that MODFLOW would have changed.
static REFUSED: OnceLock<PathBuf> = OnceLock::new();

/// Lasts as long as the process. `root` must be a canonical path.
pub(super) fn begin(library: &Library, root: &Path) -> Result<()> {
    let failed = |why: &dyn std::fmt::Display| Error::Failed(format!("cannot keep MODFLOW from your files: {why}"));
    ROOT.set(root.into()).map_err(|_| failed(&"this process has run it before"))?;
    let take = |names: &[&str], ours: *const c_void| -> Result<Vec<usize>> {
        let mut places = Vec::new();
        for theirs in names.iter().filter_map(|name| redirect::global(name)) {
            // SAFETY: MODFLOW is not running, and each of ours takes the arguments of those that it replaces.
            places.extend(unsafe { redirect::redirect(theirs, ours) }.map_err(|error| failed(&error))?);
        }
        Ok(places)
    };
    let opens = take(&["open", "open64", "__open_2", "__open64_2"], open as _)?;
    take(&["creat", "creat64"], creat as _)?;
    take(&["fopen", "fopen64"], fopen as _)?;
    take(&["unlink", "remove"], remove as _)?;

    // Fortran's OPEN is in GNU's runtime, in Intel's, or linked into MODFLOW. If we have not caught it, nothing is safe.
    let runtime = library.symbol("_gfortran_st_open").or_else(|_| library.symbol("for_open"));
    let runtime = redirect::library_of(runtime.or_else(|_| library.linear_solver())?.as_ptr() as usize);
    let is_caught = opens.into_iter().any(|place| redirect::library_of(place) == runtime);
    if is_caught { Ok(()) } else { Err(library.lacks("call of open")) }
}

/// Fails if MODFLOW has tried to change a file outside.
pub(super) fn check() -> Result<()> {
    REFUSED.get().map_or(Ok(()), |file| {
        Err(Error::BadInput(format!(
            "the input sends output to {}, which MODFLOW would empty; name files by relative paths within the \
             simulation's folder, also a model's name file, after which its listing is named",
            file.display()
        )))
    })
}

/// Where a file is, or would be made, with no link or `..` left in its path.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    match (path.symlink_metadata(), path.parent(), path.file_name()) {
        (Err(_), Some(folder), Some(name)) => Ok(Path::new(".").join(folder).canonicalize()?.join(name)),
        _ => path.canonicalize(),
    }
}

/// Has `change` act on the file at `path` if that is within the root, and otherwise on the decoy.
unsafe fn confined<T>(path: *const c_char, change: impl FnOnce(*const c_char) -> T) -> T {
    // SAFETY: the C library would have been given this string.
    let path = Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(path) }.to_bytes()));
    let (root, _writing) = (ROOT.get().expect("it is set before any call is redirected"), interruption::defer());
    let allowed = match resolve(path) {
        Ok(file) if file.starts_with(root) => file,
        Ok(_) => {
            REFUSED.get_or_init(|| path.into());
            let decoy = root.join("decoy");
            _ = fs::write(&decoy, []);
            decoy
        }
        // No file has the empty name, so MODFLOW hears that there is no such folder.
        Err(_) => PathBuf::new(),
    };
    change(CString::new(allowed.into_os_string().into_vec()).unwrap_or_default().as_ptr())
}

/// C's `open` is variadic, but on x86-64 its third argument is in the same register.
unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: libc::mode_t) -> c_int {
    let only_reads = flags & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) == libc::O_RDONLY;
    // SAFETY: here and below, the caller's arguments are passed on, with its path or another.
    unsafe { if only_reads { libc::open(path, flags) } else { confined(path, |path| libc::open(path, flags, mode)) } }
}

unsafe extern "C" fn creat(path: *const c_char, mode: libc::mode_t) -> c_int {
    // SAFETY: as above.
    unsafe { confined(path, |path| libc::creat(path, mode)) }
}

unsafe extern "C" fn fopen(path: *const c_char, mode: *const c_char) -> *mut libc::FILE {
    // SAFETY: as above.
    unsafe {
        let letters = CStr::from_ptr(mode).to_bytes();
        let only_reads = letters.starts_with(b"r") && !letters.contains(&b'+');
        if only_reads { libc::fopen(path, mode) } else { confined(path, |path| libc::fopen(path, mode)) }
    }
}

unsafe extern "C" fn remove(path: *const c_char) -> c_int {
    // SAFETY: as above.
    unsafe { confined(path, |path| libc::remove(path)) }
}
