//! Finding a system's files, reading it from them, and saving it.

use std::{
    fmt,
    path::{Path, PathBuf},
};

use bytes::Bytes;

use super::System;
use crate::{
    Draft, Error, FileSet, Result, Vector, VectorWriter, create_folder,
    error::{ensure, invalid},
    fixed_point, formats,
    groundwater::Unstructured,
    matrix::{Matrix, Survey},
    parallel::{self, CHUNK},
    storage::{is_present, read_file, read_together},
};

const TERMS: &str = "terms.npz";
/// A folder has just one of these.
const PROBLEMS: &[&str] = &["A.npz", "A.mtx", Unstructured::FILE, formats::process::TRANSITIONS];
const RIGHT_HAND_SIDES: &[&str] = &["b.npy", "b.mtx"];

/// What a matrix and a vector stand for.
#[derive(Clone, Copy)]
enum Form {
    /// A and b of `A x = b`.
    Equations,
    /// M and c of `x = M x + c`.
    FixedPoint,
}

impl Form {
    /// The matrix of the equations, and any vector that its file has.
    fn read_matrix(self, bytes: Bytes, threads: usize) -> Result<(Matrix, Option<Vector>)> {
        let (matrix, attached) = formats::read_matrix(bytes, threads)?;
        match self {
            Self::Equations => Ok((matrix, attached)),
            Self::FixedPoint => Ok((fixed_point::complement(&matrix, threads)?, attached)),
        }
    }
}

/// Contents, and what to call them in an error.
type Named<'a, T> = (T, &'a dyn fmt::Display);

impl System {
    /// Opens a folder with `A.npz` and `b.npy`, or one matrix file: SciPy, Matrix Market or PETSc binary.
    ///
    /// A folder may also have `terms.npz`, or hold an aquifer or a decision process instead. `rhs` takes the place of a
    /// folder's `b.npy`, or of the vector that follows a PETSc matrix.
    pub fn open(path: impl AsRef<Path>, rhs: Option<&Path>, threads: usize) -> Result<Self> {
        let path = path.as_ref();
        if let Some(system) = Self::assemble(path, threads)? {
            if system.is_fitted && rhs.is_some() {
                return Err(crate::Origin::misfit());
            }
            let rhs = rhs.map(|rhs| Vector::open_for(rhs, system.unknowns())).transpose()?;
            return Ok(Self { rhs: rhs.unwrap_or(system.rhs), ..system });
        }
        Self::open_rows(Form::Equations, path, rhs, threads)
    }

    /// Opens M and c of `x = M x + c`, from files like those of A and b.
    pub fn open_fixed_point(path: impl AsRef<Path>, rhs: Option<&Path>, threads: usize) -> Result<Self> {
        let path = path.as_ref();
        for name in [TERMS, Unstructured::FILE, formats::process::TRANSITIONS] {
            ensure!(
                !is_present(&path.join(name))?,
                "{} has {name}, and so is no linear fixed point; leave out --fixed-point, or name the matrix's own file",
                path.display()
            );
        }
        Self::open_rows(Form::FixedPoint, path, rhs, threads)
    }

    /// Opens one matrix file, with a right-hand side of zeros.
    pub fn open_matrix(path: impl AsRef<Path>, threads: usize) -> Result<Self> {
        Self::open_alone(Form::Equations, path.as_ref(), threads)
    }

    /// The same for the M of `x = M x + c`.
    pub fn open_fixed_point_matrix(path: impl AsRef<Path>, threads: usize) -> Result<Self> {
        Self::open_alone(Form::FixedPoint, path.as_ref(), threads)
    }

    fn open_alone(form: Form, path: &Path, threads: usize) -> Result<Self> {
        let read = |bytes| {
            let (matrix, _) = form.read_matrix(bytes, threads)?;
            let zeros = Vector::from_values(vec![0.0; matrix.rows()])?;
            Self::new(matrix, zeros, threads)
        };
        read(read_file(path)?).map_err(|error| error.within(path.display()))
    }

    /// As [`with_cells`](Self::with_cells), from a NumPy array with a layer, a row and a column for each of the system's rows.
    pub fn with_cells_in(self, path: &Path, threads: usize) -> Result<Self> {
        let cell_of = formats::read_cells(read_file(path)?, self.matrix.rows());
        cell_of.and_then(|cell_of| self.with_cells(threads, cell_of)).map_err(|error| error.within(path.display()))
    }

    /// Reads the contents of the files that [`open`](Self::open) takes.
    pub fn from_bytes(matrix: Bytes, rhs: Option<Bytes>, threads: usize) -> Result<Self> {
        Self::read(Form::Equations, (matrix, &"A"), (rhs, &"b"), threads)
    }

    /// Writes `A.npz`, `b.npy` and any `terms.npz`, as SciPy and NumPy would, in a folder that is made if need be.
    pub fn save(&self, folder: impl AsRef<Path>) -> Result<()> {
        let folder = folder.as_ref();
        create_folder(folder, 0o777).map_err(Error::io(folder))?;
        let set = FileSet::begin(folder)?;
        let matrix = Draft::filled(&folder.join("A.npz"), |file| formats::write_npz(&self.matrix, file))?;
        let (terms, terms_path) = (self.terms.as_deref(), folder.join(TERMS));
        let terms = terms.map(|(terms, _)| Draft::filled(&terms_path, |file| formats::terms::write(terms, file)));
        let (terms, rhs) = (terms.transpose()?, VectorWriter::create(folder.join("b.npy"), self.unknowns())?);
        for piece in parallel::pieces(self.matrix.rows(), CHUNK) {
            rhs.write_at(piece.start as u64, &self.rhs.window(piece.start as u64..piece.end as u64))?;
        }
        // The terms of an earlier system go too, since they would be read as this one's.
        set.finish(vec![(TERMS, terms), ("b.npy", Some(rhs.filled()?)), ("A.npz", Some(matrix))])
    }

    /// The system of a folder that describes a problem, and not its matrix.
    fn assemble(folder: &Path, threads: usize) -> Result<Option<Self>> {
        let system = match the_one_of(PROBLEMS, folder)? {
            Some(Unstructured::FILE) => Unstructured::open(folder)?.system(),
            Some(formats::process::TRANSITIONS) => formats::process::read(folder, threads),
            _ => return Ok(None),
        };
        system.map(Some).map_err(|error| error.within(folder.display()))
    }

    fn open_rows(form: Form, path: &Path, rhs: Option<&Path>, threads: usize) -> Result<Self> {
        let (matrix_path, rhs_path) = if path.metadata().map_err(Error::io(path))?.is_dir() {
            let rhs = rhs.map_or_else(|| find(path, RIGHT_HAND_SIDES), |rhs| Ok(rhs.into()));
            (find(path, PROBLEMS)?, Some(rhs?))
        } else {
            (path.into(), rhs.map(PathBuf::from))
        };
        let terms_path = path.join(TERMS);
        let paths = Vec::from_iter([&*terms_path, &matrix_path].into_iter().chain(rhs_path.as_deref()));
        let (terms, matrix, rhs) = read_together(&paths, || {
            let terms = is_present(&terms_path)?.then(|| read_file(&terms_path)).transpose()?;
            Ok((terms, read_file(&matrix_path)?, rhs_path.as_deref().map(read_file).transpose()?))
        })?;
        let rhs_name = rhs_path.as_ref().unwrap_or(&matrix_path).display();
        let system = Self::read(form, (matrix, &matrix_path.display()), (rhs, &rhs_name), threads)?;
        let Some(terms) = terms else { return Ok(system) };
        let read = formats::terms::read(terms, threads);
        read.and_then(|terms| system.with_terms(terms)).map_err(|error| error.within(terms_path.display()))
    }

    fn read(form: Form, matrix: Named<Bytes>, rhs: Named<Option<Bytes>>, threads: usize) -> Result<Self> {
        let ((matrix, matrix_name), (rhs, rhs_name)) = (matrix, rhs);
        let (matrix, attached) = form.read_matrix(matrix, threads).map_err(|error| error.within(matrix_name))?;
        let survey = Survey::of(&matrix, threads).map_err(|error| error.within(matrix_name))?;
        let unknowns = matrix.rows() as u64;
        let rhs = match (rhs, attached) {
            (Some(bytes), _) => Vector::read_for(bytes, unknowns, threads),
            (None, Some(vector)) => vector.check_len(unknowns).map(|()| vector),
            (None, None) => Err(invalid!("the matrix comes with no right-hand side; give one with --rhs")),
        };
        Ok(Self {
            matrix,
            survey,
            rhs: rhs.map_err(|error| error.within(rhs_name))?,
            terms: None,
            damping: None,
            is_aquifer: false,
            is_fitted: false,
            levels: None,
            embedding: None,
        })
    }
}

/// The one of these files that a folder has, if any. Of two, nothing tells which is meant.
fn the_one_of(names: &[&'static str], folder: &Path) -> Result<Option<&'static str>> {
    let mut found = Vec::new();
    for &name in names {
        found.extend(is_present(&folder.join(name))?.then_some(name));
    }
    let (folder, all) = (folder.display(), found.join(" and "));
    ensure!(found.len() <= 1, "{folder} has {all}; remove what is out of date, or name the files that you mean");
    Ok(found.pop())
}

fn find(folder: &Path, names: &[&'static str]) -> Result<PathBuf> {
    let found = the_one_of(names, folder)?.map(|name| folder.join(name));
    found.ok_or_else(|| {
        invalid!(
            "{} has no {}; write A.npz with scipy.sparse.save_npz, and b.npy with numpy.save",
            folder.display(),
            names[0]
        )
    })
}
