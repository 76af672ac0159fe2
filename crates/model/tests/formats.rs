//! Files that SciPy wrote are read as SciPy meant them, and bad ones get an error that says where.

mod common;

use std::{fs, path::PathBuf};

use bytes::Bytes;
use freewheel_model::{Cutting, Gallery, System, Vector, VectorWriter};

/// As in `data/make.py`.
const A: [[f64; 4]; 4] = [[4., -1., 0., 0.], [-2., 5., -1., 0.], [0., 0., 6., -3.], [-1., 0., -2., 7.]];
const B: [f64; 4] = [1., 0., -3., 4.];

fn data(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "tests", "data", name].iter().collect()
}

fn files(prefix: &str) -> Vec<PathBuf> {
    let names = fs::read_dir(data("")).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let files: Vec<_> = names.filter(|name| name.starts_with(prefix)).map(|name| data(&name)).collect();
    assert!(!files.is_empty());
    files
}

fn contents(path: PathBuf) -> Bytes {
    fs::read(path).unwrap().into()
}

fn dense(system: &System) -> [[f64; 4]; 4] {
    let mut dense = [[0.0; 4]; 4];
    for (row, values) in (0..).zip(&mut dense) {
        system.row(row).for_each(|(column, value)| values[column as usize] = value);
    }
    dense
}

fn read(matrix: impl Into<Bytes>) -> freewheel_model::Result<System> {
    System::from_bytes(matrix.into(), Some(contents(data("b-float64.npy"))), 2)
}

fn is_symmetric(system: System) -> bool {
    system.cut(&Cutting::default()).unwrap().layout().symmetric
}

#[track_caller]
fn assert_refused<T>(result: freewheel_model::Result<T>, complaint: &str) {
    let error = result.err().expect("it is refused").to_string();
    assert!(error.contains(complaint), "{error}");
}

#[test]
fn every_format_gives_the_same_system() {
    for path in files("A-") {
        assert_eq!(dense(&System::open(&path, Some(&data("b-array.mtx")), 2).unwrap()), A, "{path:?}");
    }
    for path in files("b-") {
        assert_eq!(Vector::open_for(&path, 4).unwrap().window(0..4), B, "{path:?}");
    }
    for path in files("A-i4").into_iter().chain(files("A-i8")) {
        assert_eq!(System::open(path, None, 2).unwrap().rhs().window(0..4), B);
    }
}

#[test]
fn a_symmetric_file_is_mirrored() {
    let sum: [[f64; 4]; 4] = std::array::from_fn(|row| std::array::from_fn(|column| A[row][column] + A[column][row]));
    for path in files("sum-") {
        assert_eq!(dense(&read(contents(path)).unwrap()), sum);
    }
}

#[test]
fn matrix_market_may_be_untidy() {
    let text = "%%MatrixMarket MATRIX coordinate real general\r\n%\r\n\r\n 4 4 5\r\n1 1 1D0\r\n% a remark\r\n2\t2 +2.\r\n3 3 .3e1\r\n4 4 1\r\n4 4 3\r\n";
    // Without the line's end, the 3 may be what is left of 30.
    assert_refused(read(text.trim_end()), "end it with a newline");
    assert_eq!(dense(&read(text).unwrap()), [[1., 0., 0., 0.], [0., 2., 0., 0.], [0., 0., 3., 0.], [0., 0., 0., 4.]]);
    let pattern = "%%MatrixMarket matrix coordinate pattern symmetric\n4 4 5\n1 1\n2 2\n3 3\n4 4\n4 1\n";
    assert_eq!(dense(&read(pattern).unwrap())[0], [1., 0., 0., 1.]);
}

#[test]
fn a_symmetric_file_may_list_each_coupling_on_either_side_but_not_on_both() {
    let with = |last| {
        read(format!(
            "%%MatrixMarket matrix coordinate real symmetric\n4 4 6\n1 1 5\n2 2 5\n3 3 5\n4 4 5\n2 1 -1\n{last}\n"
        ))
    };
    assert_eq!(dense(&with("1 4 -2").unwrap())[0], [5., -1., 0., -2.]);
    assert_eq!(dense(&with("1 2 0").unwrap())[0], [5., -1., 0., 0.]);
    assert_refused(with("1 2 -1"), "both (2, 1) and (1, 2)");
    assert_refused(with("1 2 -3"), "change `symmetric` to `general`");
}

#[test]
fn a_large_file_in_any_order_is_read_whole_by_many_threads() {
    let system = Gallery::basin(100, 3).system(2).unwrap();
    let rows = system.unknowns();
    let entries =
        (0..rows).rev().flat_map(|column| system.row(column).map(move |(row, value)| (row + 1, column + 1, value)));
    let lines: Vec<_> = entries.map(|(row, column, value)| format!("{row} {column} {value:e}\n")).collect();
    let text =
        format!("%%MatrixMarket matrix coordinate real general\n{rows} {rows} {}\n{}", lines.len(), lines.concat());
    let rhs = format!("%%MatrixMarket matrix coordinate real general\n{rows} 1 0\n");
    let again = System::from_bytes(text.into(), Some(rhs.into()), 3).unwrap();
    assert!((0..rows).all(|row| again.row(row).eq(system.row(row))));
}

#[test]
fn repeated_entries_are_summed_throughout_a_large_matrix() {
    let entries: Vec<_> =
        (0..100_000).flat_map(|row| [(row, row, 1.0), (row, row / 2, 2.0), (row, row, 4.0)]).collect();
    let system = System::from_triplets(&entries, vec![0.0; 100_000]).unwrap();
    assert!((1..100_000).all(|row| system.row(row).eq([(row / 2, 2.0), (row, 5.0)])));
}

#[test]
fn a_binary_file_cut_short_anywhere_is_refused() {
    for name in ["A-csr.npz", "A-deflated.npz", "A-packed.mtx.gz", "A-i4.petsc"] {
        let (bytes, rhs) = (contents(data(name)), (name != "A-i4.petsc").then(|| contents(data("b-float64.npy"))));
        assert!(
            (0..bytes.len()).all(|length| System::from_bytes(bytes.slice(..length), rhs.clone(), 1).is_err()),
            "{name}"
        );
    }
    let bytes = contents(data("b-float64.npy"));
    assert!((0..bytes.len()).all(|length| Vector::from_bytes(bytes.slice(..length)).is_err()));
}

#[test]
fn a_changed_value_in_an_archive_is_noticed() {
    let mut bytes = contents(data("A-csr.npz")).to_vec();
    let seven = bytes.windows(8).position(|window| window == 7f64.to_le_bytes()).unwrap();
    bytes[seven] ^= 1;
    assert_refused(read(bytes), "data.npy: the archive is cut short or damaged (its checksum is wrong)");
}

#[test]
fn an_error_says_where_and_what_to_do() {
    let market = |body: &str| read(format!("%%MatrixMarket matrix coordinate real general\n{body}"));
    assert_refused(market("4 4 2\n1 1 1\n2 2 nan\n"), "A: line 4: the value is NaN");
    assert_refused(market("4 4 2\n1 1 1\n0 2 1\n"), "line 4: expected a row index from 1 to 4");
    assert_refused(market("4 4 2\n1 1 1\n"), "cut short: it has 1 of 2 entries");
    assert_refused(market("4 4 2\n1 1 1\n2 2 0\n"), "row 1 (counting from 0) has no nonzero diagonal");
    assert_refused(market("1 1 2\n1 1 1e308\n1 1 1e308\n"), "row 0, column 0 (counting from 0) is inf");
    assert_refused(market("0 0 0\n"), "the matrix is empty");
    assert_refused(market("2000000000 2000000000 1\n1 1 1\n"), "only 1 entries");
    assert_refused(market("1 1 1\n1 1 1\n"), "b: the vector has 4 values, but the matrix has 1 rows");

    assert_refused(
        System::open(data("bad-oblong.npz"), None, 1),
        "bad-oblong.npz: the matrix has 3 rows and 4 columns",
    );
    assert_refused(System::open(data("bad-dense.npz"), None, 1), "write it with scipy.sparse.save_npz");
    assert_refused(System::open(data("A-csr.npz"), None, 1), "give one with --rhs");
    assert_refused(System::open(data(""), None, 1), "has no A.npz");
    assert_refused(System::open(data("absent"), None, 1), "absent: No such file");
    assert_refused(Vector::open(data("bad-complex.npy")), "bad-complex.npy: the numbers are complex");
    assert_refused(Vector::open(data("bad-fortran.npy")), "Fortran order");

    assert_refused(System::from_csr(&[0, 1], &[0], &[1.0], vec![f64::INFINITY]), "b: value 0 (counting from 0) is inf");
    assert_refused(System::from_csr(&[0, 1], &[-1], &[1.0], vec![1.0]), "row 0 has a column index outside 0..1");
    assert_refused(System::from_csr(&[0, 3, 2], &[0, 1], &[1.0; 2], vec![1.0; 2]), "row 0's pointers");
}

#[test]
fn symmetry_is_judged_to_rounding() {
    let with = |upper, lower| {
        System::from_triplets(&[(0, 0, 2.), (0, 1, upper), (1, 0, lower), (1, 1, 2.)], vec![1.; 2]).unwrap()
    };
    assert!(is_symmetric(with(-1.0, -1.0)) && is_symmetric(with(-1.0, -1.0 - 1e-15)) && is_symmetric(with(1e-17, 0.0)));
    assert!(!is_symmetric(with(-1.0, -1.0 - 1e-9)) && !is_symmetric(with(-1.0, 0.0)) && !is_symmetric(with(-1.0, 1.0)));
}

#[test]
fn a_saved_system_opens_as_it_was() {
    let (folder, system) = (tempfile::tempdir().unwrap(), read(contents(data("A-untidy.npz"))).unwrap());
    system.save(&folder).unwrap();
    assert_eq!(dense(&System::open(&folder, None, 1).unwrap()), A);
    assert_eq!(contents(folder.path().join("b.npy")), contents(data("b-float64.npy")), "byte for byte as NumPy's");
}

#[test]
fn a_vector_appears_only_when_it_is_finished() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("x.npy");
    drop(VectorWriter::create(&path, 4).unwrap());
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);

    let writer = VectorWriter::create(&path, 4).unwrap();
    writer.write(&[3, 0], &[4.0, 1.0]).unwrap();
    writer.write_at(1, &[0.0, -3.0]).unwrap();
    assert_refused(writer.write_at(4, &[1.0]), "outside");
    assert!(!path.exists());
    writer.finish().unwrap();
    assert_eq!(Vector::open(&path).unwrap().window(0..4), B);
}

#[test]
fn real_systems_are_cut_faithfully() {
    let shared = std::env::var_os("FREEWHEEL_SHARED").map_or(data("../../../../../shared"), PathBuf::from);
    let Ok(folders) = fs::read_dir(shared.join("real/systems")) else {
        return eprintln!("skipped: there are no real systems under {}", shared.display());
    };
    for folder in folders {
        let system = System::open(folder.unwrap().path(), None, 2).unwrap();
        let cutting = Cutting { sites: common::three_sites(), blocks: Some(6), ..Cutting::default() };
        common::assert_faithful(&system.cut(&cutting).unwrap().parts().unwrap(), &system);
    }
}
