//! Sends a loaded library's calls of one of its own routines to another function.
//!
//! libmf6 has no public way to take another linear solver. But it calls its own through addresses that the dynamic linker
//! has filled in: those of the global offset table, and of its types' tables of methods. We overwrite them, in this
//! process's memory only. The routine itself is left as it is, and can still be called.

use std::{
    ffi::{c_int, c_void},
    io,
    ops::Range,
};

struct Search {
    routine: usize,
    /// The writable segments of the library that holds the routine.
    data: Vec<Range<usize>>,
}

/// Returns how many addresses it overwrote.
///
/// # Safety
///
/// `routine` must be a function of a loaded library that is not running, and `replacement` a function of the same type.
pub(crate) unsafe fn redirect(routine: *const c_void, replacement: *const c_void) -> io::Result<usize> {
    let (mut search, mut count) = (Search { routine: routine as usize, data: Vec::new() }, 0);
    // SAFETY: the callback is given the type that it expects. The segments are mapped and readable, and each page is made
    // writable first, since the linker protects some of them once it has filled them in.
    unsafe {
        libc::dl_iterate_phdr(Some(find_data), (&raw mut search).cast());
        let (page, word) = (libc::sysconf(libc::_SC_PAGESIZE) as usize, size_of::<usize>());
        let places = search
            .data
            .iter()
            .flat_map(|data| (data.start.next_multiple_of(word)..data.end / word * word).step_by(word));
        for place in places.filter(|&place| (place as *const usize).read() == search.routine) {
            if libc::mprotect((place / page * page) as *mut c_void, page, libc::PROT_READ | libc::PROT_WRITE) != 0 {
                return Err(io::Error::last_os_error());
            }
            (place as *mut *const c_void).write(replacement);
            count += 1;
        }
    }
    Ok(count)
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
    let holds_routine = segments.clone().any(|header| from_file(header).contains(&search.routine));
    if holds_routine {
        search.data.extend(segments.filter(|header| header.p_flags & libc::PF_W != 0).map(from_file));
    }
    holds_routine.into()
}
