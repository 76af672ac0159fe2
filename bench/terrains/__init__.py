"""Aquifers that an independent review drew, unlike those that the methods were tuned on, and its own water balance."""
