"""functools.cached_property without its lock, which before Python 3.12 makes one query wait for another's."""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

_Value = TypeVar("_Value")


class LazyProperty(Generic[_Value]):
    def __init__(self, compute_value: Callable[[Any], _Value]) -> None:
        self._compute_value = compute_value

    def __get__(self, instance: Any, owner: type | None = None) -> _Value:
        value = instance.__dict__[self._compute_value.__name__] = self._compute_value(instance)
        return value
