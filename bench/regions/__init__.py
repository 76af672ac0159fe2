"""Random regional groundwater models that differ from the province, at any size, and a check of their heads."""

from .families import FAMILIES

__all__ = ["FAMILIES"]
