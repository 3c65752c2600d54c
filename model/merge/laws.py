"""Checks the join laws, the set specification and invisible collection on every state of a small universe."""

import itertools
from collections import Counter

from lattice import ABSENT, PERMANENT, create_entry, join_states, remove_entry

WATERMARKS = (6, 8)


def list_facts(stamps):
    """Returns the (dot, entry) of each attempt of one writer, and of a context that has seen it."""
    attempts = [
        (("writer", (0, sequence), 0), create_entry(stamp, ttl, stamp))
        for sequence in (1, 2, 3)
        for stamp in stamps
        for ttl in (1, 6, PERMANENT)
    ]
    return attempts + [(dot, remove_entry(entry)) for dot, entry in attempts]


def list_reachable_states(deltas):
    states, frontier = {(): {}}, [{}]
    while frontier:
        state = frontier.pop()
        for successor in (join_states(state, delta) for delta in deltas):
            if states.setdefault(tuple(sorted(successor.items())), successor) is successor:
                frontier.append(successor)
    return list(states.values())


def list_current_dots(state, now=0):
    return {dot for dot, entry in state.items() if entry.stamp != ABSENT and entry.lifetime.expiry_stamp > now}


def specify_current_dots(facts):
    """A dot is current if one of its attempts is covered by no other fact."""
    return {
        dot
        for dot, entry in facts
        if entry.stamp != ABSENT
        and not any(
            (other_dot[1] > dot[1] and entry.stamp <= other.lifetime.bound)
            or (other_dot == dot and entry.stamp <= other.removed_until)
            for other_dot, other in facts
        )
    }


def drop_ended_lifetimes(state):
    """Keeps only the bound of a lifetime that no later attempt can inherit, as the Java code does."""
    return {
        dot: entry._replace(lifetime=entry.lifetime.bound)
        if entry.lifetime.expiry_stamp <= entry.removed_until
        else entry
        for dot, entry in state.items()
    }


def count_state_violations(state, deltas):
    violations = Counter(idempotent=join_states(state, state) != state)
    for first in deltas:
        joined = join_states(state, first)
        violations["commutative"] += joined != join_states(first, state)
        for second in deltas:
            left, right = join_states(joined, second), join_states(state, join_states(first, second))
            violations["associative"] += left != right and drop_ended_lifetimes(left) != drop_ended_lifetimes(right)
        (entry,) = first.values()
        for watermark in WATERMARKS:
            if entry.stamp >= watermark or entry.stamp == ABSENT:
                collected = {dot: held for dot, held in state.items() if held.lifetime.bound >= watermark}
                actual_dots = list_current_dots(join_states(collected, first), watermark)
                violations["collection"] += actual_dots != list_current_dots(joined, watermark)
    return violations


def check_laws(stamps):
    """Returns the number of states, and the number of violations of each law that has one."""
    facts = list_facts(stamps)
    deltas = [{dot: entry} for dot, entry in facts]
    states = list_reachable_states(deltas)
    violations = sum((count_state_violations(state, deltas) for state in states), Counter())
    for fact_set in itertools.combinations(facts, 4):
        state = {}
        for dot, entry in fact_set:
            state = join_states(state, {dot: entry})
        violations["specification"] += list_current_dots(state) != specify_current_dots(fact_set)
    return len(states), +violations
