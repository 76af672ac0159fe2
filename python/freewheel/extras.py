"""Says what to install when a part of the package needs a library that is missing."""

import contextlib
from collections.abc import Iterator


@contextlib.contextmanager
def needing(extra: str) -> Iterator[None]:
    """Goes around the imports of an extra's libraries."""
    try:
        yield
    except ModuleNotFoundError as error:
        advice = f"this part of Freewheel needs {error.name}; install it with `pip install 'freewheel[{extra}]'`"
        raise ModuleNotFoundError(advice, name=error.name) from None
