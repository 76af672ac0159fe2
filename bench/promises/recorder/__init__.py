"""Clients that use a cluster through its command line and write down all that they send and get. They judge nothing."""

from .closing import fetch_everything, wait_for_jobs
from .crowd import Crowd
from .seat import Seat
from .user import User
from .varied import VariedUser

__all__ = ["Crowd", "Seat", "User", "VariedUser", "fetch_everything", "wait_for_jobs"]
