"""A slice of `bench/consortium`: three sites with the same private addresses, behind firewalls."""

import pytest

from institutions import play
from lab.network import why_no_namespaces

pytestmark = pytest.mark.skipif(bool(why_no_namespaces()), reason="firewalls need root")


def test_everything_works_through_gateways_and_outlives_one():
    assert not play("gateways", seed=0, is_slice=True)


def test_users_change_only_their_own_work_and_a_revocation_reaches_a_site_that_is_cut_off():
    assert not play("tokens", seed=0, is_slice=True)
