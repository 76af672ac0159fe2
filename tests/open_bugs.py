"""A test of an open bug is expected to fail only where it judges, so that one whose staging has gone wrong is still red.

    @pytest.mark.xfail(raises=Breach, reason="ID: what is wrong")
    def test_what_should_hold():
        ...  # the staging
        with promised():
            assert ...

It must fail every time. Only a bug that shows by chance has `strict=False`. Once the bug is fixed, the mark and the `with` go.
"""

import contextlib


class Breach(Exception):
    pass


@contextlib.contextmanager
def promised(*errors):
    """Within this, a failed assertion, a wait in vain, or one of these `errors` is the bug."""
    try:
        yield
    except (AssertionError, TimeoutError, *errors) as error:
        raise Breach(error) from error
