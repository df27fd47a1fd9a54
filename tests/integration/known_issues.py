"""Marks the test of an open bug, so that it accepts that bug's symptom and no other failure."""

import pytest


class KnownSymptomError(Exception):
    """The test has observed the open bug that it describes."""


def mark_known_issue(reason: str, *, is_deterministic: bool = True) -> pytest.MarkDecorator:
    """The test may fail only in raise_on_symptom. If `is_deterministic`, it must fail there."""
    return pytest.mark.xfail(reason=reason, raises=KnownSymptomError, strict=is_deterministic)


def raise_on_symptom(has_symptom: bool, observation: object) -> None:
    """Precedes the assertion of the correct behaviour, which then catches any other result."""
    if has_symptom:
        raise KnownSymptomError(observation)
