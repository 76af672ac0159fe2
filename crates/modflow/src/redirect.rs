//! Sends the loaded libraries' calls of a routine to another function.
//!
//! libmf6 has no public way to take another linear solver. But it calls its own through addresses that the dynamic linker
//! has filled in: those of the global offset table, and of its types' tables of methods. We overwrite them, in this
//! process's memory only. The routine itself is left as it is, and can still be called.

use std::{
    ffi::{CString, c_int, c_void},
    io,
    ops::Range,
};

struct Search {
    replacement: usize,
    /// The writable segments of every library but the one that holds the replacement, which may call the routine.
    data: Vec<Range<usize>>,
}

/// Returns the places that it overwrote.
///
/// # Safety
///
/// `routine` must be a function of a loaded library that is not running, and `replacement` a function of the same type.
pub(crate) unsafe fn redirect(routine: *const c_void, replacement: *const c_void) -> io::Result<Vec<usize>> {
    let (mut search, mut changed) = (Search { replacement: replacement as usize, data: Vec::new() }, Vec::new());
    // SAFETY: the callback is given the type that it expects. The segments are mapped and readable, and each page is made
    // writable first, since the linker protects some of them once it has filled them in.
    unsafe {
        libc::dl_iterate_phdr(Some(find_data), (&raw mut search).cast());
        let (page, word) = (libc::sysconf(libc::_SC_PAGESIZE) as usize, size_of::<usize>());
        let places = search
            .data
            .iter()
            .flat_map(|data| (data.start.next_multiple_of(word)..data.end / word * word).step_by(word));
        for place in places.filter(|&place| (place as *const usize).read() == routine as usize) {
            if libc::mprotect((place / page * page) as *mut c_void, page, libc::PROT_READ | libc::PROT_WRITE) != 0 {
                return Err(io::Error::last_os_error());
            }
            (place as *mut *const c_void).write(replacement);
            changed.push(place);
        }
    }
    Ok(changed)
}

/// The routine to which the linker binds a library's calls of this name.
pub(crate) fn global(name: &str) -> Option<*const c_void> {
    let name = CString::new(name).expect("our names have no NUL");
    // SAFETY: the name is a string.
    let routine = unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) };
    (!routine.is_null()).then_some(routine.cast_const())
}

/// Where the library that holds this address begins.
pub(crate) fn library_of(address: usize) -> Option<usize> {
    // SAFETY: the record is of plain pointers, and `dladdr` takes any address.
    unsafe {
        let mut found: libc::Dl_info = std::mem::zeroed();
        (libc::dladdr(address as *const c_void, &mut found) != 0).then_some(found.dli_fbase as usize)
    }
}

/// Called for each loaded library, until it returns other than 0.
unsafe extern "C" fn find_data(library: *mut libc::dl_phdr_info, _: usize, search: *mut c_void) -> c_int {
    // SAFETY: the linker describes a library, and `redirect` gave the search.
    let (base, headers, search) = unsafe {
        let headers = std::slice::from_raw_parts((*library).dlpi_phdr, (*library).dlpi_phnum.into());
        ((*library).dlpi_addr, headers, &mut *search.cast::<Search>())
    };
    let segments = headers.iter().filter(|header| header.p_type == libc::PT_LOAD);
    let from_file = |header: &libc::Elf64_Phdr| {
        (base + header.p_vaddr) as usize..(base + header.p_vaddr + header.p_filesz) as usize
    };
    if !segments.clone().any(|header| from_file(header).contains(&search.replacement)) {
        search.data.extend(segments.filter(|header| header.p_flags & libc::PF_W != 0).map(from_file));
    }
    0
}
