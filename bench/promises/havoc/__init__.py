"""What goes wrong in the lab while the clients work: storms of small faults, and one large episode between them."""

from .episodes import EPISODES
from .stage import Stage
from .storm import storm

__all__ = ["EPISODES", "Stage", "storm"]
