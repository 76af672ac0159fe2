"""A projection means the same in every spelling that PROJ writes, for a model and for whatever is opened beside it."""

import json

import pytest
from rasterio.crs import CRS

from freewheel import BadInput, layered
from support import freewheel
from test_heights_and_places import DEGREES, UTM, mound, strip
from test_inherited_attributes import stating
from valley import valley, write

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")

CLARKES_FOOT = 0.3047972654
OGC = "http://www.opengis.net/def/crs"


def without_ids(node):
    if isinstance(node, dict):
        return {key: without_ids(it) for key, it in node.items() if key != "id"}
    return list(map(without_ids, node)) if isinstance(node, list) else node


def spellings(name):
    crs = CRS.from_user_input(name)
    tree = crs.to_dict(projjson=True)
    texts = [crs.to_wkt(version=it) for it in ("WKT1_GDAL", "WKT1_ESRI", "WKT2_2015", "WKT2_2019")]
    return [name, *texts, tree, json.dumps(without_ids(tree))]


def on_figure(axis, inverse_flattening):
    attributes = {"grid_mapping_name": "latitude_longitude", "semi_major_axis": axis}
    return strip(*DEGREES).assign_coords(crs=((), 0, attributes | {"inverse_flattening": inverse_flattening}))


@pytest.mark.parametrize(
    ("name", "axis", "inverse_flattening"),
    [
        ("EPSG:4302", 20926348 * CLARKES_FOOT, 294.260676369261),
        ("EPSG:4243", 20922931.8 * 0.304799510248147, 300.8017255433552),
        ("+proj=longlat +ellps=sphere", 6370997.0, 0.0),
        ("+proj=longlat +ellps=bessel +towgs84=1,2,3", 6377397.155, 299.1528128),
    ],
)
def test_an_ellipsoid_has_its_own_unit(name, axis, inverse_flattening):
    right = mound(on_figure(axis, inverse_flattening))
    for spelt in spellings(name):
        assert mound(strip(*DEGREES).assign_attrs(crs=spelt)) == pytest.approx(right, rel=1e-6), spelt


@pytest.mark.parametrize(
    "spelt",
    [
        *spellings("EPSG:4269+6360"),
        f"{OGC}-compound?1={OGC}/EPSG/0/4269&2={OGC}/EPSG/0/6360",
        "urn:ogc:def:crs,crs:EPSG:6.3:4269,crs:EPSG:6.3:6360",
        "+proj=longlat +datum=NAD83 +vunits=us-ft",
        CRS.from_user_input("+proj=longlat +datum=NAD83 +vunits=us-ft").to_wkt(version="WKT2_2019"),
    ],
    ids=lambda it: str(it)[:12],
)
def test_heights_in_feet_count_in_every_spelling(spelt):
    right = mound(stating(strip(*DEGREES).assign_attrs(crs="EPSG:4269"), top="ft"))
    assert mound(strip(*DEGREES).assign_attrs(crs=spelt)) == pytest.approx(right, rel=1e-4)


@pytest.mark.parametrize("name", ["EPSG:26914+6360", "EPSG:2263+5703"])
def test_a_map_with_heights_in_another_unit_is_refused_in_every_spelling(name):
    for spelt in spellings(name):
        with pytest.raises(BadInput, match="one unit of length"):
            mound(strip(*UTM).assign_attrs(crs=spelt))


@pytest.mark.parametrize(
    "spelt", [CRS.from_epsg(2263).to_proj4(), CRS.from_epsg(2263).to_dict(), "+init=epsg:2263"], ids=type
)
def test_a_map_in_surveyors_feet_is_known_by_projs_words(spelt):
    with pytest.raises(BadInput, match="one unit of length"):
        mound(stating(strip(*UTM), k="m/d").assign_attrs(crs=spelt))
    assert mound(stating(strip(*UTM), k="ft/d").assign_attrs(crs=spelt)) == pytest.approx(mound(strip(*UTM)))


@pytest.mark.parametrize(
    ("spelt", "complaint"),
    [
        ("EPSG:4269+65000", "may have a unit of height that is not known"),
        ("+proj=longlat +ellps=mars", "ellipsoid of the map projection .* is not known"),
        (CRS.from_user_input("EPSG:4269+6360").to_wkt()[:-30], "is not known"),
        ("A[" * 100_000, "is not known"),
    ],
    ids=["heights", "ellipsoid", "cut short", "endless"],
)
def test_no_default_stands_in_for_a_part_that_is_not_understood(spelt, complaint):
    with pytest.raises(BadInput, match=complaint):
        mound(stating(strip(*DEGREES), y="degrees", x="degrees").assign_attrs(crs=spelt))


@pytest.mark.parametrize("door", ["a store", "an attribute", "a coordinate"])
def test_zones_on_another_map_are_refused(tmp_path, door):
    model = valley().assign_attrs(crs="EPSG:32632")

    def budgets(name):
        zones, text = (1 + (model.x > 600) + 0 * model.y).rename("zone"), CRS.from_user_input(name).to_wkt()
        given = {
            "a store": write(zones.to_dataset().assign_attrs(crs=name), tmp_path / "zones.zarr"),
            "an attribute": zones.assign_attrs(crs=name),
            "a coordinate": zones.assign_coords(spatial_ref=((), 0, {"crs_wkt": text})),
        }
        return layered.solve(model, zones=given[door])

    assert list(budgets("EPSG:25832").zone) == [1, 2]
    with pytest.raises(BadInput, match="another map projection"):
        budgets("EPSG:32633")
    with pytest.raises(BadInput, match="one unit of length"):
        budgets("+proj=utm +zone=32 +datum=WGS84 +units=ft")


@pytest.mark.parametrize("word", ["es=0.00669438", "e=0.0818191908"])
def test_an_ellipsoid_may_be_given_by_its_eccentricity(word):
    model = strip(*DEGREES).assign_attrs(crs=f"+proj=longlat +a=6378137 +{word}")
    assert mound(model) == pytest.approx(mound(on_figure(6378137.0, 298.257223563)), rel=1e-6)


@pytest.mark.parametrize(("grid", "code"), [(UTM, "EPSG:26918"), (DEGREES, "EPSG:4269")])
@pytest.mark.parametrize("door", ["night", "field", "heads"])
def test_heights_in_another_unit_are_refused_beside_a_model(tmp_path, grid, code, door):
    model = strip(*grid).assign_attrs(crs=f"{code}+5703")
    if door == "heads":
        model = model.assign_coords(time=[1.0]).assign(initial_head=60.0, specific_storage=1e-3)
    store, plan = write(model, tmp_path / "m.zarr"), tmp_path / "plan.json"
    level = 60.0 + 0 * model.layer * model.y * model.x
    name, values = ("head", level) if door == "heads" else ("fixed_head", model.fixed_head)

    def run(heights, **attributes):
        beside = values.assign_attrs(attributes).to_dataset(name=name).assign_attrs(crs=f"{code}+{heights}")
        path = str(write(beside, tmp_path / "beside.zarr"))
        if door == "heads":
            return freewheel("simulate", store, "--here", "--from-heads", path)
        member = {"stresses": path} if door == "night" else {"changes": [{"variable": name, "set": path}]}
        plan.write_text(json.dumps({"scenarios": [member]}))
        return freewheel("series", "--here", store, plan)

    assert run(5703).status == run(6360, units="m").status == 0
    refusal = run(6360)
    assert refusal.status != 0 and "one unit of length" in refusal.stdout + refusal.stderr
