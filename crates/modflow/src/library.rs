//! libmf6: finding it, calling it, and reading its variables.
//!
//! Its public face is the Basic Model Interface, which gives a pointer to any variable that its memory manager holds.
//! A few things that we need are only to be had by their Fortran names.

use std::{
    collections::BTreeMap,
    env,
    ffi::{CStr, CString, c_char, c_int, c_void},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    ptr::NonNull,
};

use crate::{Error, Result};

const FILE: &str = "libmf6.so";
const HOW_TO_GET_IT: &str = "get it with `pip install flopy` and then `get-modflow :flopy`, or from a release of MODFLOW 6, \
                             and if need be give its path in FREEWHEEL_LIBMF6";

/// A loaded libmf6. It is never unloaded.
pub struct Library {
    path: PathBuf,
    handle: NonNull<c_void>,
}

// SAFETY: a handle from `dlopen` belongs to the whole process.
unsafe impl Send for Library {}

/// The types of variable that we read.
pub(crate) trait Number: Copy {
    const GETTER: &str;
}

impl Number for i32 {
    const GETTER: &str = "get_value_ptr_int";
}

impl Number for f64 {
    const GETTER: &str = "get_value_ptr_double";
}

/// The variables that MODFLOW has at one moment. Asking for one that it lacks would end the process.
pub(crate) struct Variables<'a> {
    library: &'a Library,
    /// By their names in capitals, which is not how every version spells them.
    spellings: BTreeMap<String, CString>,
}

impl Library {
    /// Loads the one at `path`, or else the first that is found where FloPy's tools would install it.
    pub fn open(path: Option<&Path>) -> Result<Self> {
        let path = match path {
            Some(folder) if folder.is_dir() => folder.join(FILE),
            Some(path) => path.into(),
            None => usual_folders()
                .map(|folder| folder.join(FILE))
                .find(|path| path.is_file())
                .ok_or_else(|| Error::BadInput(format!("MODFLOW's library, {FILE}, was not found; {HOW_TO_GET_IT}")))?,
        };
        let unusable = |why: &dyn std::fmt::Display| {
            Error::BadInput(format!("cannot load {}: {why}; {HOW_TO_GET_IT}", path.display()))
        };
        let path = path.canonicalize().map_err(|error| unusable(&error))?;
        let name = CString::new(path.as_os_str().as_bytes()).map_err(|error| unusable(&error))?;
        // SAFETY: the user has asked us to run this library. With every reference bound now, `redirect` can find them.
        let handle = NonNull::new(unsafe { libc::dlopen(name.as_ptr(), libc::RTLD_NOW) });
        // SAFETY: after a failure, `dlerror` gives a string.
        let handle = handle.ok_or_else(|| unusable(&unsafe { CStr::from_ptr(libc::dlerror()) }.to_string_lossy()))?;
        let library = Self { path, handle };
        // Before MODFLOW has emptied the files of its last run.
        library.linear_solver()?;
        library.allow_fortran_2018();
        Ok(library)
    }

    /// Tells GNU's runtime the options that a Fortran program does as it starts, and a library never. Without them it refuses
    /// to open a file twice, as two transport models do with one file of flows. Intel's runtime needs none.
    fn allow_fortran_2018(&self) {
        // The standards that draw a warning and those that are allowed, as gfortran has them by default; not pedantic; and no
        // backtraces, for which it would take over this process's signals.
        const OPTIONS: [c_int; 4] = [2116, 4095, 0, 0];
        // SAFETY: that is its type in libgfortran's manual, and it reads as many options as it is told.
        unsafe {
            if let Ok(set) = self.function::<unsafe extern "C" fn(c_int, *const c_int)>("_gfortran_set_options") {
                set(OPTIONS.len() as c_int, OPTIONS.as_ptr());
            }
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Calls one of the interface's functions that take no argument, such as `update`.
    pub(crate) fn call(&self, name: &str) -> Result<()> {
        // SAFETY: that is the type of each such function.
        let status = unsafe { self.function::<unsafe extern "C" fn() -> c_int>(name)?() };
        if status == 0 { Ok(()) } else { Err(Error::Failed(format!("MODFLOW's `{name}` failed; see mfsim.lst"))) }
    }

    /// The private routine that does one linear solve.
    pub(crate) fn linear_solver(&self) -> Result<NonNull<c_void>> {
        self.member("imslinearmodule", "imslinear_ap")
    }

    /// The address of a Fortran module's routine or variable, under the name that GNU's compiler or Intel's gives it.
    pub(crate) fn member(&self, module: &str, name: &str) -> Result<NonNull<c_void>> {
        self.symbol(&format!("__{module}_MOD_{name}"))
            .or_else(|_| self.symbol(&format!("{module}_mp_{name}_")))
            .map_err(|_| self.lacks(name))
    }

    pub(crate) fn variables(&self) -> Result<Variables<'_>> {
        // SAFETY: these are the interface's types, and the buffer has the size that it asks for.
        let (text, width) = unsafe {
            let (mut count, width) = (0, self.symbol("BMI_LENVARADDRESS")?.cast::<c_int>().read() as usize);
            self.function::<unsafe extern "C" fn(*mut c_int) -> c_int>("get_input_item_count")?(&mut count);
            let mut text = vec![0_u8; (count as usize + 1) * width];
            self.function::<unsafe extern "C" fn(*mut u8) -> c_int>("get_input_var_names")?(text.as_mut_ptr());
            (text, width)
        };
        let names = text.chunks(width).filter_map(|name| CStr::from_bytes_until_nul(name).ok());
        let spellings = names.map(|name| (name.to_string_lossy().to_uppercase(), name.into())).collect();
        Ok(Variables { library: self, spellings })
    }

    pub(crate) fn symbol(&self, name: &str) -> Result<NonNull<c_void>> {
        let text = CString::new(name).expect("our names have no NUL");
        // SAFETY: the handle is open.
        NonNull::new(unsafe { libc::dlsym(self.handle.as_ptr(), text.as_ptr()) }).ok_or_else(|| self.lacks(name))
    }

    /// `F` must be the type of a pointer to that function.
    pub(crate) unsafe fn function<F>(&self, name: &str) -> Result<F> {
        // SAFETY: the caller vouches for the type.
        self.symbol(name).map(|address| unsafe { std::mem::transmute_copy(&address) })
    }

    pub(crate) fn lacks(&self, what: &str) -> Error {
        Error::BadInput(format!(
            "{} has no `{what}`, so it is not a libmf6 that we can drive; try 6.2.1 to 6.7",
            self.path.display()
        ))
    }
}

impl Drop for Library {
    /// gfortran's runtime would hold back the last of what MODFLOW printed until the process ends.
    fn drop(&mut self) {
        // SAFETY: that is its type, and with no unit it flushes them all.
        _ = unsafe {
            self.function::<unsafe extern "C" fn(*const c_int)>("_gfortran_flush_i4")
                .map(|flush| flush(std::ptr::null()))
        };
    }
}

impl Variables<'_> {
    pub fn has(&self, name: &str) -> bool {
        self.spellings.contains_key(name)
    }

    /// The beginnings of the names that end so.
    pub fn owners_of<'a>(&'a self, ending: &'a str) -> impl Iterator<Item = &'a str> {
        self.spellings.keys().filter_map(move |name| name.strip_suffix(ending))
    }

    /// Where a variable such as `SLN_1/X` lies. MODFLOW's type for it must be `T`.
    pub fn pointer<T: Number>(&self, name: &str) -> Result<NonNull<T>> {
        let (text, mut pointer) =
            (self.spellings.get(name).ok_or_else(|| self.library.lacks(name))?, std::ptr::null_mut());
        // SAFETY: this is the getter's type.
        let status = unsafe {
            self.library.function::<unsafe extern "C" fn(*const c_char, *mut *mut T) -> c_int>(T::GETTER)?(
                text.as_ptr(),
                &mut pointer,
            )
        };
        NonNull::new(pointer).filter(|_| status == 0).ok_or_else(|| self.library.lacks(name))
    }

    /// A copy of an array, in the order of its memory.
    pub fn array<T: Number>(&self, name: &str) -> Result<Vec<T>> {
        // SAFETY: MODFLOW has just given the pointer.
        self.place(name).map(|array| unsafe { array.as_ref() }.to_vec())
    }

    /// Overwrites the whole of an array or a scalar.
    pub fn set<T: Number>(&self, name: &str, values: &[T]) -> Result<()> {
        // SAFETY: MODFLOW has just given the pointer, and is not running.
        self.place(name).map(|mut array| unsafe { array.as_mut() }.copy_from_slice(values))
    }

    fn place<T: Number>(&self, name: &str) -> Result<NonNull<[T]>> {
        let (first, mut bytes) = (self.pointer::<T>(name)?, 0);
        // SAFETY: this is the function's type.
        unsafe {
            let size =
                self.library.function::<unsafe extern "C" fn(*const c_char, *mut c_int) -> c_int>("get_var_nbytes")?;
            size(self.spellings[name].as_ptr(), &mut bytes);
            let bytes = usize::try_from(bytes)
                .map_err(|_| Error::BadInput(format!("{name} is too large for MODFLOW's interface")))?;
            Ok(NonNull::slice_from_raw_parts(first, bytes / size_of::<T>()))
        }
    }

    /// The value of a scalar.
    pub fn value<T: Number>(&self, name: &str) -> Result<T> {
        // SAFETY: MODFLOW has just given the pointer.
        self.pointer::<T>(name).map(|pointer| unsafe { pointer.read() })
    }
}

/// Where `get-modflow` installs, and where programs and libraries are looked for.
fn usual_folders() -> impl Iterator<Item = PathBuf> {
    let listed = |name| env::var_os(name).map_or_else(Vec::new, |list| env::split_paths(&list).collect());
    let beside_us = env::current_exe().ok().and_then(|program| program.parent().map(PathBuf::from));
    let at_home = env::home_dir().map(|home| [".local/share/flopy/bin", ".local/bin"].map(|folder| home.join(folder)));
    let programs = listed("PATH").into_iter().chain(beside_us).chain(at_home.into_iter().flatten());
    // Conda puts it in `lib`, next to the `bin` that has `mf6`.
    let near_programs =
        programs.filter(|folder| folder.is_absolute()).flat_map(|folder| [folder.clone(), folder.join("../lib")]);
    near_programs.chain(listed("LD_LIBRARY_PATH").into_iter().filter(|folder| folder.is_absolute()))
}
