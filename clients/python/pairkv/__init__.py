"""A client of pairkv whose writes apply at most once. See docs/client-packages.md."""

from .client import Client, CommandError, Outcome, Result, TokenOutcome, UnavailableError
from .tokens import Token, create_token

__all__ = [
    "Client",
    "CommandError",
    "Outcome",
    "Result",
    "Token",
    "TokenOutcome",
    "UnavailableError",
    "create_token",
]
