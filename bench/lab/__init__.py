"""The lab: real processes as three sites on one computer, behind slow links, with slow machines and faults."""

from .fleet import SITES, Fleet, Link
from .lab import Lab
from .machine import Machine
from .network import Unavailable

__all__ = ["SITES", "Fleet", "Lab", "Link", "Machine", "Unavailable"]
