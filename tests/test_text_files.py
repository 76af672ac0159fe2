"""Matrices, vectors and links, as Windows, spreadsheets, NumPy, R and Fortran save them."""

import gzip
import re

import numpy as np
import pytest

import freewheel

A, B = np.array([[4.0, -1.5, 0], [-2, 5, 1e-100], [0, -1, 6]]), np.array([1.5, 0, -3])
MATRIX = """%%MatrixMarket matrix coordinate real general
3 3 7
1 1 4.0e+00
1 2 -1.5e+00
2 1 -2.0e+00
2 2 0.5e+01
2 3 1.0e-100
3 2 -1.0e+00
3 3 6.0e+00
"""
COLUMN = "0.15e+01\n0.0e+00\n-3.0e+00\n"
VECTOR = "%%MatrixMarket matrix array real general\n3 1\n" + COLUMN
LINKS = "0 1\n1 2\n2 0\n2 10\n"
ANY_TEXT = {
    "utf-8 with a mark": lambda text: text.replace("\n", "\r\n").encode("utf-8-sig"),
    "powershell": lambda text: text.replace("\n", "\r\n").encode("utf-16"),
    "big-endian": lambda text: ("\ufeff" + text).encode("utf-16-be"),
    "marked and zipped": lambda text: gzip.compress(text.encode("utf-8-sig")),
    "carriage returns": lambda text: text.replace("\n", "\r"),
    "savetxt": lambda text: re.sub(r"(?<!\S)\d+(?!\S)", lambda it: f"{int(it[0]):.18e}", text),
    "floats": lambda text: re.sub(r"(?<!\S)(\d+)(?!\S)", r"\1.0", text),
    "fortran": lambda text: " " + text.replace("\n", "\n   ").replace("e+", "D+").replace("e-100", "-100"),
    "printf": lambda text: text.replace("%%", "%").lower(),
}
TABLES = {
    "pandas": lambda text: "source,target\n" + text.replace(" ", ","),
    "spreadsheet": lambda text: "From;To\r\n" + text.replace(" ", ";") + ";\r\n",
    "quoted": lambda text: re.sub(r"(\w+)", r'"\1"', "from to\n" + text).replace(" ", ","),
}


def saved(path, content):
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return path


@pytest.mark.parametrize("form", ANY_TEXT)
def test_a_system_is_the_same_however_it_was_saved(tmp_path, form):
    matrix = saved(tmp_path / "A.mtx", ANY_TEXT[form](MATRIX))
    for vector in VECTOR, COLUMN, '"flow"\n' + COLUMN:
        x = freewheel.solve(matrix, saved(tmp_path / "b.txt", ANY_TEXT[form](vector))).x
        assert x == pytest.approx(np.linalg.solve(A, B), rel=1e-6)


@pytest.mark.parametrize("form", ANY_TEXT | TABLES)
def test_links_are_the_same_however_they_were_saved(tmp_path, form):
    shares = np.zeros((11, 11))
    shares[[1, 2, 0, 10], [0, 1, 2, 2]] = 1, 1, 0.5, 0.5
    right = np.linalg.solve(np.eye(11) - 0.85 * shares, np.ones(11))
    file = saved(tmp_path / "links.csv", (ANY_TEXT | TABLES)[form](LINKS))
    x = freewheel.solve(freewheel.PageRank(file, heading=False if form in ANY_TEXT else None)).x
    assert x / x.sum() == pytest.approx(right / right.sum(), rel=1e-6)


@pytest.mark.parametrize("line", ["1.5 2", "1.23457e+06 2", "-1 2", "1,0;2,0", "target,source", "2020-001 2"])
def test_a_link_in_doubt_is_quoted(tmp_path, line):
    links = saved(tmp_path / "links.txt", f"# crawled\r\n{line}\r\n0 1\r\n")
    with pytest.raises(freewheel.BadInput, match=f"line 2: .*{re.escape(line)}"):
        freewheel.solve(freewheel.PageRank(links))


@pytest.mark.parametrize("cell", ["#N/A", "#REF!", "#DIV/0!", "#NAME?"])
def test_a_formula_that_failed_is_no_comment(tmp_path, cell):
    links = saved(tmp_path / "links.csv", f"#Nodes: 3\n0,1\n{cell},2\n2,0\n")
    with pytest.raises(freewheel.BadInput, match=f"line 3: .*{re.escape(cell)}"):
        freewheel.solve(freewheel.PageRank(links))


def test_a_decimal_comma_is_quoted(tmp_path):
    with pytest.raises(freewheel.BadInput, match="line 2: .*0,5"):
        freewheel.solve(saved(tmp_path / "A.mtx", MATRIX), saved(tmp_path / "b.txt", "1\n0,5\n3\n"))


@pytest.mark.parametrize(
    ("text", "words"), [("0\r\n1.5\r\n\r\n-3\r\n", "line 3: expected a number"), ("NA\n0\n-3\n", "2 values")]
)
def test_a_column_with_an_empty_cell_is_refused(tmp_path, text, words):
    """The first has the name that pandas gives an unnamed column, and so as many numbers as are needed."""
    with pytest.raises(freewheel.BadInput, match=words):
        freewheel.solve(saved(tmp_path / "A.mtx", MATRIX), saved(tmp_path / "b.csv", text))
