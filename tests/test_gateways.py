"""A slice of `bench/consortium`: three sites with the same private addresses, behind firewalls."""

import pytest

from institutions import play
from lab.network import why_no_namespaces

pytestmark = pytest.mark.skipif(bool(why_no_namespaces()), reason="firewalls need root")


def test_everything_works_through_gateways_and_outlives_one():
    assert not play("gateways", seed=0, is_slice=True)
