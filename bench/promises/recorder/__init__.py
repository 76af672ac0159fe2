"""Clients that use a cluster through its command line and write down all that they send and get. They judge nothing."""

from .closing import fetch_everything, wait_for_jobs
from .crowd import WORKLOADS, Crowd
from .seat import Seat

__all__ = ["WORKLOADS", "Crowd", "Seat", "fetch_everything", "wait_for_jobs"]
