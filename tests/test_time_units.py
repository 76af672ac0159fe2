"""Dates and durations are read as xarray reads them."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from freewheel import BadInput, layered
from test_national_models import dated, heads
from test_stated import after
from valley import write

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning", "ignore:numpy.ndarray size")
HOURS = np.array([12, 36, 96], "m8[h]")
EPOCHS = """\
January 3, 2020|3 Jan 2020 06:00|03-JAN-2020 06:00:00|Jan 2020|2020-Jan-03|3rd January 2020|Fri, 03 Jan 2020 06:00:00 GMT
01/01/2020|31-01-2020|1/31/2020 6:30 PM|2020-01-03 12:30 AM|2020 01 03|2020.1.3|01/2020|2020-01-03 6h|2020-01-03T06
20200103063000|20200103 0630|2020-1-3 6:0:0.0 -6:00|2020-01-03 06:00:00 +1|2020-01-03T06:00:00.000000000Z
2020-01-03-06:00:00|2020-01-03_06:00:00|2020-01-03, 06:00|2020-01-03 06:00:00,5|2020-01-03 06:00:00 +00:00 (UTC)\
""".replace("\n", "|").split("|")


@pytest.mark.parametrize("epoch", EPOCHS)
def test_an_epoch_is_the_date_that_xarray_takes_it_for(epoch):
    start = np.datetime64("2019-12-30", "s")
    model = dated(xr.Variable("time", [1, 3], {"units": f"days since {epoch}"}), start_time=start)
    assert heads(model) == after(*(xr.decode_cf(model).time.values - start) / np.timedelta64(1, "D"))


@pytest.mark.parametrize("epoch", ["01/02/2020", "2020-01-03 06:00 CST", "Jan 3"])
def test_an_epoch_that_may_be_meant_in_two_ways_is_quoted(epoch):
    with pytest.raises(BadInput, match=epoch):
        layered.solve(dated(xr.Variable("time", [1, 2], {"units": f"days since {epoch}"})))


@pytest.mark.parametrize(("unit", "times"), [("m/d", [0.5, 1.5, 4]), ("m/min", [720, 2160, 5760])])
@pytest.mark.parametrize("is_bounded", [False, True])
def test_durations_are_taken_to_the_unit_of_k(tmp_path, unit, times, is_bounded):
    model = dated(HOURS, unit)
    if is_bounded:
        edges = np.r_[0 * HOURS[:1], HOURS]
        model = dated(HOURS - np.timedelta64(90, "m"), unit, edges=(("time", "nv"), np.c_[edges[:-1], edges[1:]]))
        model.time.attrs["bounds"] = "edges"
    model.to_netcdf(file := tmp_path / "m.nc")
    stores = [write(model, tmp_path / f"{version}.zarr", zarr_format=version) for version in (2, 3)]
    for given in model, file, xr.load_dataset(file), *stores:
        assert heads(given) == after(*times)


def test_durations_beside_no_unit_are_refused(tmp_path):
    with pytest.raises(BadInput, match=r"durations do not say which .* give k an attribute units"):
        layered.solve(write(dated(pd.to_timedelta([1, 2], "D"), unit=""), tmp_path / "m.zarr"))


@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("kind", ["M8[ns]", "M8[us]", "M8[m]", "M8[D]", "m8[ms]", "m8[h]"])
def test_times_are_read_in_numpys_own_types(tmp_path, version, kind):
    times = np.array([2, 4, 6], "m8[D]")
    times = (times + np.datetime64("2020-02-27") if "M" in kind else times).astype(kind)
    store = write(dated(times).drop_vars("time"), tmp_path / "m.zarr", zarr_format=version)
    named = {"dimension_names": ["time"]} if version == 3 else {"attributes": {"_ARRAY_DIMENSIONS": ["time"]}}
    zarr.open_group(store).create_array("time", data=times, **named)
    zarr.consolidate_metadata(store)
    assert heads(store) == after(2, 4, 6)
