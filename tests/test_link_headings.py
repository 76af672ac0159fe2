"""A list of links that begins `0 1` or `1 0` may begin with pandas' heading, so the user must say which."""

import numpy as np
import pandas as pd
import pytest

import freewheel
import support

LINKS = [(0, 2), (2, 3), (3, 0), (1, 3)]


def ranks(links, **options):
    return freewheel.solve(freewheel.PageRank(links, **options)).x


@pytest.mark.parametrize("columns", [(0, 1), (1, 0)], ids=str)
@pytest.mark.parametrize("options", [{}, {"sep": " "}, {"sep": "\t"}, {"sep": ";", "encoding": "utf-8-sig"}], ids=str)
def test_an_ambiguous_first_line_is_read_as_the_user_says(tmp_path, columns, options):
    pd.DataFrame(LINKS, columns=columns).to_csv(file := tmp_path / "links.csv", index=False, **options)
    with pytest.raises(freewheel.BadInput, match="--heading no or --heading yes"):
        ranks(file)
    assert ranks(file, heading=True) == pytest.approx(ranks(np.array(LINKS)))
    assert ranks(file, heading=False) == pytest.approx(ranks(np.array([columns, *LINKS])))


@pytest.mark.parametrize(("start", "link"), [("1,2", (1, 2)), ("0 0", (0, 0)), ("# crawled\n0 1", (0, 1))])
def test_any_other_two_numbers_are_a_link(tmp_path, start, link):
    np.savetxt(file := tmp_path / "links.txt", LINKS, "%d", header=start, comments="")
    assert ranks(file) == pytest.approx(ranks(np.array([link, *LINKS])))


def test_every_command_that_reads_links_takes_the_flag(tmp_path, connected):
    pd.DataFrame(LINKS).to_csv(file := tmp_path / "links.csv", index=False)
    (plan := tmp_path / "plan.json").write_text('{"scenarios": [{}]}')
    for words in ["solve", file], ["inspect", file], ["series", "--here", file, plan]:
        refusal = support.freewheel(*words, "--pagerank")
        assert refusal.status == support.BAD_INPUT and "--heading" in refusal.stdout + refusal.stderr
        assert support.freewheel(*words, "--pagerank", "--heading", "yes").status == 0
    with pytest.raises(freewheel.BadInput, match="--heading"):
        connected.load("headed", freewheel.PageRank(file))
    assert connected.solve(freewheel.PageRank(file, heading=True)).x == pytest.approx(ranks(np.array(LINKS)))


def test_an_array_has_no_heading():
    with pytest.raises(freewheel.BadInput, match="has no heading"):
        ranks(np.array(LINKS), heading=True)


@pytest.mark.parametrize(("names", "link"), [("from,to", (1, 2)), ("from,to", (0, 1)), ("page,cites", (1, 2))])
def test_a_heading_that_is_a_comment_does_not_cost_the_first_link(tmp_path, names, link):
    np.savetxt(file := tmp_path / "links.csv", [link, *LINKS], "%d", ",", header=names)
    with pytest.raises(freewheel.BadInput, match="would drop it"):
        ranks(file, heading=True)
    assert ranks(file, heading=False) == pytest.approx(ranks(np.array([link, *LINKS])))


@pytest.mark.parametrize("names", ["0,1", "page,cites"])
def test_a_heading_may_stand_under_a_comment(tmp_path, names):
    np.savetxt(file := tmp_path / "links.csv", LINKS, "%d", ",", header=f"# crawled\n{names}", comments="")
    assert ranks(file, heading=True) == pytest.approx(ranks(np.array(LINKS)))
