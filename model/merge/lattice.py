"""The state of one key: a map from dot to entry. No function here reads a clock."""
from typing import NamedTuple

PERMANENT = 10**9
ABSENT = -1
GRACE = 4


class Lifetime(NamedTuple):
    """The times of the attempt that expires last, and the highest `bound` of all attempts."""

    bound: int
    ttl: int
    expiry_wall: int
    is_unconfirmed: bool
    arrival_stamp: int
    expiry_stamp: int


class Entry(NamedTuple):
    """`stamp` is ABSENT for a replaced write. `removed_until` is ABSENT for a current one."""

    lifetime: Lifetime
    stamp: int
    removed_until: int


def compute_bound(stamp, ttl):
    """A long period is rounded up, so the order of two bounds can differ from that of their expiry stamps."""
    return (stamp + ttl + GRACE) | (3 if ttl > 5 else 0)


def join_lifetimes(left, right, mutant):
    if mutant == "highest_bound_wins":
        return max(left, right)
    latest = max(left, right, key=lambda lifetime: (lifetime.expiry_stamp, -lifetime.ttl, *lifetime[2:]))
    return latest._replace(bound=max(left.bound, right.bound))


def create_entry(stamp, ttl, wall=0, is_unconfirmed=False):
    if ttl == PERMANENT:
        return Entry(Lifetime(PERMANENT, PERMANENT, PERMANENT, False, 0, PERMANENT), stamp, ABSENT)
    lifetime = Lifetime(compute_bound(stamp, ttl), ttl, wall + ttl, is_unconfirmed, stamp, stamp + ttl)
    return Entry(lifetime, stamp, ABSENT)


def remove_entry(entry):
    """Returns what a context carries for a shown `entry`."""
    return Entry(entry.lifetime, ABSENT, entry.lifetime.bound)


def join_states(left, right, mutant=""):
    """A dot is (actor, position, digest). A position is (epoch, sequence)."""
    joined = dict(left)
    for dot, entry in right.items():
        other = joined.get(dot)
        if other is None or other == entry:
            joined[dot] = entry
        elif mutant == "first_attempt_wins":
            joined[dot] = join_as_first_attempt(entry, other)
        else:
            joined[dot] = Entry(
                join_lifetimes(entry.lifetime, other.lifetime, mutant),
                max(entry.stamp, other.stamp),
                max(entry.removed_until, other.removed_until),
            )
    return normalize_state(joined, mutant)


def normalize_state(state, mutant):
    result = {}
    for dot, entry in state.items():
        higher_bound = cover_bound = ABSENT
        for other_dot, other in state.items():
            if other_dot[0] == dot[0] and other_dot[1] > dot[1]:
                higher_bound = max(higher_bound, other.lifetime.bound)
                if mutant == "grace_window":
                    cover_bound = max(cover_bound, other.lifetime.arrival_stamp + GRACE)
        if mutant == "permanent_order" and higher_bound != ABSENT:
            cover_bound = PERMANENT
        elif mutant != "grace_window":
            cover_bound = higher_bound
        removed_until = max(entry.removed_until, cover_bound)
        if entry.stamp > removed_until:
            result[dot] = entry if entry.removed_until == ABSENT else Entry(entry.lifetime, entry.stamp, ABSENT)
        elif mutant == "no_replaced_entries" and higher_bound != ABSENT:
            continue
        elif entry.lifetime.bound > higher_bound or mutant == "grace_window":
            if mutant == "first_attempt_wins":
                removed_until = entry.lifetime.bound
            result[dot] = Entry(entry.lifetime, ABSENT, removed_until)
    return result


def join_as_first_attempt(left, right):
    """Approximates release 0.4.1: an attempt within the bound of an earlier one keeps its stamp."""
    earlier, later = sorted((left, right), key=lambda entry: entry.stamp)
    lifetime = max(left.lifetime, right.lifetime)
    if later.stamp > earlier.lifetime.bound:
        return later
    return Entry(lifetime, earlier.stamp, lifetime.bound if earlier.stamp == ABSENT else ABSENT)
