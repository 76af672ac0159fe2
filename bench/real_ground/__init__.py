"""Groundwater models on real ground, of any size and made by windows, and a check of their heads.

maps.py says what is real, with its credits and licences. journal/real-ground-models.md says how the models grow.
"""

from .model import RealGround
from .recipes import RECIPES

__all__ = ["RECIPES", "RealGround"]
