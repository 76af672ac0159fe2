"""Couples a layered groundwater model to another model, by BMI 2.0 and XMI. Install with `pip install '.[coupling]'`.

    aquifer = freewheel.coupling.Aquifer()
    aquifer.initialize("valley.zarr")
    aquifer.set_value("recharge", from_the_soil)
    aquifer.update()

docs/coupling.md lists the variables.
"""

from .aquifer import Aquifer
from .settings import Settings

__all__ = ["Aquifer", "Settings"]
