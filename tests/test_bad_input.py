"""Bad input ends with status 2 and a message that says where: never a panic, and never a result."""

import struct

import numpy as np
import pytest
from scipy import io

from support import BAD_INPUT, aquifer, freewheel, save_system


def assert_refused(folder, arguments, *mentions):
    outcome = freewheel("solve", *arguments, "--out", folder / "x.npy")
    assert outcome.status == BAD_INPUT, outcome
    message = outcome.stderr.replace(str(folder), "").replace(",", "").lower()
    assert all(str(mention).lower() in message for mention in mentions), outcome.stderr
    assert not (folder / "x.npy").exists()


@pytest.mark.parametrize("name", ["A.npz", "b.npy"])
@pytest.mark.parametrize("kept", [0, 0.001, 0.5, 0.999])
def test_a_truncated_file_is_named(tmp_path, name, kept):
    whole = (save_system(tmp_path, *aquifer()) / name).read_bytes()
    (tmp_path / name).write_bytes(whole[: int(kept * len(whole))])
    assert_refused(tmp_path, [tmp_path], name)


def test_a_truncated_matrix_market_file_is_named(tmp_path):
    a, b = aquifer()
    io.mmwrite(tmp_path / "A.mtx", a)
    np.save(tmp_path / "b.npy", b)
    (tmp_path / "A.mtx").write_text("".join((tmp_path / "A.mtx").read_text().splitlines(keepends=True)[:-9]))
    assert_refused(tmp_path, [tmp_path / "A.mtx", "--rhs", tmp_path / "b.npy"], "A.mtx")


def test_a_missing_file_is_named(tmp_path):
    (save_system(tmp_path, *aquifer()) / "b.npy").unlink()
    assert_refused(tmp_path, [tmp_path], "b.npy")
    assert_refused(tmp_path, [tmp_path / "elsewhere"], "elsewhere")


@pytest.mark.parametrize("value", [np.nan, np.inf])
@pytest.mark.parametrize("where", ["matrix", "rhs", "guess"])
def test_a_value_that_is_not_finite_is_found(tmp_path, where, value):
    a, b = aquifer()
    guess = np.zeros_like(b)
    {"matrix": a.data, "rhs": b, "guess": guess}[where][a.indptr[777] if where == "matrix" else 777] = value
    np.save(tmp_path / "x0.npy", guess)
    assert_refused(tmp_path, [save_system(tmp_path, a, b), "--x0", tmp_path / "x0.npy"], 777, value)


def test_mismatched_shapes_are_both_given(tmp_path):
    a, b = aquifer()
    assert_refused(tmp_path, [save_system(tmp_path, a, b[:1234])], 1600, 1234)
    assert_refused(tmp_path, [save_system(tmp_path, a[:, :1234], b)], 1600, 1234)
    np.save(tmp_path / "x0.npy", b[:1234])
    assert_refused(tmp_path, [save_system(tmp_path, a, b), "--x0", tmp_path / "x0.npy"], 1600, 1234)


def test_a_zero_diagonal_is_found(tmp_path):
    a, b = aquifer()
    a[777, 777] = 0
    assert_refused(tmp_path, [save_system(tmp_path, a, b)], "diagonal", 777)


@pytest.mark.parametrize(
    "option, mention",
    [
        ("--rtol=-1", "relative tolerance is -1"),
        ("--rtol=nan", "relative tolerance is NaN"),
        ("--rtol=inf", "relative tolerance is inf"),
        ("--rtol=0", "both tolerances are 0"),
        ("--rtol=tight", "--rtol"),
        ("--atol=-1", "absolute tolerance is -1"),
        ("--blocks=0", "block"),
        ("--workers=0", "worker"),
        ("--time-limit=-1", "limit"),
        ("--method=magic", "plain"),
    ],
)
def test_a_nonsensical_option_is_explained(tmp_path, option, mention):
    assert_refused(tmp_path, [save_system(tmp_path, *aquifer()), option], mention)


def test_a_matrix_market_file_that_is_cut_within_its_last_number_is_refused(tmp_path):
    text = "%%MatrixMarket matrix coordinate real general\n2 2 2\n1 1 2.5e-05\n2 2 2.5e-05\n"
    np.save(tmp_path / "b.npy", np.ones(2))
    (tmp_path / "A.mtx").write_text(text[:-5])
    assert_refused(tmp_path, [tmp_path], "cut short", "end it with a newline")
    (tmp_path / "A.mtx").write_text(text + "% the end")
    assert freewheel("solve", tmp_path).status == 0


def test_a_vector_from_a_complex_petsc_is_refused(tmp_path):
    a, b = aquifer(4)
    (tmp_path / "b.dat").write_bytes(struct.pack(">ii", 1211214, b.size) + b.astype(">c16").tobytes())
    assert_refused(tmp_path, [save_system(tmp_path, a, b), "--rhs", tmp_path / "b.dat"], "only real")


def test_the_name_of_a_records_field_is_not_taken_for_its_type(tmp_path):
    a, b = aquifer(4)
    assert_refused(tmp_path, [save_system(tmp_path, a, b.view([("b1", "<f8")]))], "b.npy", "record")


@pytest.mark.parametrize("other", ["A.mtx", "b.mtx", "aquifer.npz", "transitions.npz"])
def test_a_folder_with_two_systems_is_refused(tmp_path, other):
    (save_system(tmp_path, *aquifer(4)) / other).touch()
    assert_refused(tmp_path, [tmp_path], other, "remove what is out of date")


def test_a_fixed_point_with_terms_is_refused(tmp_path):
    freewheel("gallery", "wetland:side=8", "--out", tmp_path, "--json").json()
    assert_refused(tmp_path, [tmp_path, "--fixed-point"], "terms.npz")


@pytest.mark.parametrize("name", ["terms.npz", "aquifer.npz", "transitions.npz", "A.mtx"])
def test_a_file_on_a_mount_that_is_away_is_not_taken_for_absent(tmp_path, name):
    (save_system(tmp_path, *aquifer(4)) / name).symlink_to(tmp_path / "away" / name)
    assert_refused(tmp_path, [tmp_path], name)
