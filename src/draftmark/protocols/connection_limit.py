"""Limits on a listener's connections, under which neither one user nor clients without credentials exclude others."""

from collections.abc import Callable

from draftmark.gateway.admission import CapacityLimit, Reservation
from draftmark.gateway.api import User

Evictor = Callable[[], object]  # Closes a connection, and identifies it.

_MIN_UNAUTHENTICATED_COUNT = 256  # Accepted even if authenticated connections fill the limit.
_ADMIN_SHARE = 1 / 256  # Of the capacity. An admin gets this many connections even if others fill the limit.
_USER_SHARE = 1 / 1024  # Any other user gets this many, up to _MAX_EXCESS_SHARE beyond the limit for all of them.
_MAX_EXCESS_SHARE = 1 / 8


class UnauthenticatedConnections:
    """A new connection may be anybody's, so it is never refused. It replaces the oldest of the host with the most."""

    def __init__(self) -> None:
        self._hosts: dict[Evictor, str] = {}
        self._evictors_by_host: dict[str, dict[Evictor, None]] = {}

    def add_connection(self, evict: Evictor, peer_address: tuple[str, int] | None, capacity: int) -> None:
        if len(self._hosts) >= capacity:
            evictors = max(self._evictors_by_host.values(), key=len)
            evict_oldest = next(iter(evictors))
            self.remove_connection(evict_oldest)
            evict_oldest()
        host = self._hosts[evict] = peer_address[0] if peer_address else ""
        self._evictors_by_host.setdefault(host, {})[evict] = None

    def remove_connection(self, evict: Evictor) -> None:
        if (host := self._hosts.pop(evict, None)) is not None:
            del self._evictors_by_host[host][evict]
            if not self._evictors_by_host[host]:
                del self._evictors_by_host[host]


class ConnectionLimit:
    """Unauthenticated connections use the capacity that authenticated ones leave."""

    def __init__(self, capacity: int, description: str) -> None:
        self._limit = CapacityLimit(capacity, description)
        self._reservations: dict[Evictor, Reservation] = {}
        self._unauthenticated = UnauthenticatedConnections()

    def is_full_for(self, user: User) -> bool:
        return self._limit.used >= self._limit.capacity and not self._is_exempt(user)

    def _is_exempt(self, user: User) -> bool:
        capacity, held_count = self._limit.capacity, self._limit.get_user_amount(user.name)
        if user.role == "admin":
            return held_count < int(_ADMIN_SHARE * capacity)
        return held_count < int(_USER_SHARE * capacity) and self._limit.used < (1 + _MAX_EXCESS_SHARE) * capacity

    def add_connection(self, evict: Evictor, peer_address: tuple[str, int] | None) -> None:
        capacity = max(self._limit.capacity - self._limit.used, 0) + _MIN_UNAUTHENTICATED_COUNT
        self._unauthenticated.add_connection(evict, peer_address, capacity)

    def assign_user(self, evict: Evictor, user: User) -> None:
        """Charge the connection to its first user, or raise OVERLOADED. It is then never evicted."""
        if evict not in self._reservations:
            reserve = self._limit.reserve_unchecked if self._is_exempt(user) else self._limit.reserve
            self._reservations[evict] = reserve(1, user.name)
            self._unauthenticated.remove_connection(evict)

    def remove_connection(self, evict: Evictor) -> None:
        self._unauthenticated.remove_connection(evict)
        if reservation := self._reservations.pop(evict, None):
            reservation.release()
