"""Draws write latency over time as SVG: one panel per result, all on the same scales."""

import math
from dataclasses import replace
from xml.sax.saxutils import escape

from .results import WORKLOADS

WIDTH = 900
LEFT_MARGIN = 75
RIGHT_MARGIN = 20
TITLE_HEIGHT = 50
PLOT_HEIGHT = 190
PANEL_HEIGHT = TITLE_HEIGHT + PLOT_HEIGHT + 30
LEGEND_HEIGHT = 25
MIN_LATENCY_MS = 0.5
# Above the clients' 2 s timeout. A percentile that falls on a miss is drawn here.
MAX_LATENCY_MS = 3000
LATENCY_TICKS_MS = (1, 10, 100, 1000)
TIME_TICK_SECONDS = 30
P99_COLOR, P50_COLOR, MISS_COLOR, GRID_COLOR, FAULT_COLOR = "#0b5cad", "#8fb8de", "#c62828", "#dddddd", "#fdf0dc"


def draw_text(x, y, text, anchor="start", attributes=""):
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" {attributes}>{escape(text)}</text>'


def draw_line(points, color, width=1):
    coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    return f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="{width}"/>'


def draw_rectangle(x, y, width, height, color):
    return f'<rect x="{x:.1f}" y="{y:.1f}" width="{width:.1f}" height="{height:.1f}" fill="{color}"/>'


def get_y(latency_ms):
    clamped_ms = MAX_LATENCY_MS if latency_ms is None else min(MAX_LATENCY_MS, max(MIN_LATENCY_MS, latency_ms))
    return TITLE_HEIGHT + PLOT_HEIGHT * math.log(MAX_LATENCY_MS / clamped_ms, MAX_LATENCY_MS / MIN_LATENCY_MS)


def list_seconds(timeline):
    return [writes for phase in timeline.phases for writes in phase.writes_by_second]


def describe_phase(phase):
    return f"{phase.name}: p99 " + ("miss" if phase.writes.p99_ms is None else f"{phase.writes.p99_ms:,.1f} ms")


def draw_panel(timeline, axis_seconds):
    second_width = (WIDTH - LEFT_MARGIN - RIGHT_MARGIN) / axis_seconds

    def get_x(second):
        return LEFT_MARGIN + second * second_width

    title = (
        f"{timeline.system.title()}, {timeline.payload}, {timeline.write_rate:,}/s. Fault: {timeline.fault_description}"
    )
    yield draw_text(LEFT_MARGIN, 22, title, attributes='font-size="15" font-weight="bold"')
    start_second = 0
    for phase in timeline.phases:
        phase_width = len(phase.writes_by_second) * second_width
        if phase.name == "fault":
            yield draw_rectangle(get_x(start_second), TITLE_HEIGHT, phase_width, PLOT_HEIGHT, FAULT_COLOR)
        yield draw_text(get_x(start_second) + phase_width / 2, TITLE_HEIGHT - 6, describe_phase(phase), "middle")
        start_second += len(phase.writes_by_second)
    for latency_ms in LATENCY_TICKS_MS:
        yield draw_line([(get_x(0), get_y(latency_ms)), (get_x(axis_seconds), get_y(latency_ms))], GRID_COLOR)
        yield draw_text(LEFT_MARGIN - 8, get_y(latency_ms) + 4, f"{latency_ms:,} ms", "end")
    for second in range(0, axis_seconds + 1, TIME_TICK_SECONDS):
        yield draw_text(get_x(second), TITLE_HEIGHT + PLOT_HEIGHT + 18, f"{second} s", "middle")
    seconds = list(enumerate(list_seconds(timeline)))
    yield draw_line([(get_x(second + 0.5), get_y(writes.p50_ms)) for second, writes in seconds], P50_COLOR, 1.5)
    yield draw_line([(get_x(second + 0.5), get_y(writes.p99_ms)) for second, writes in seconds], P99_COLOR, 2)
    for second, writes in seconds:
        if writes.missed_writes:
            yield draw_rectangle(get_x(second), TITLE_HEIGHT + PLOT_HEIGHT - 5, second_width, 5, MISS_COLOR)


def draw_legend(y):
    entries = {"write p99 per second": P99_COLOR, "write p50 per second": P50_COLOR, "failed writes": MISS_COLOR}
    for index, (label, color) in enumerate(entries.items()):
        yield draw_rectangle(LEFT_MARGIN + 190 * index, y - 6, 20, 4, color)
        yield draw_text(LEFT_MARGIN + 190 * index + 26, y, label)


def draw_timelines(results):
    """Returns an SVG document of the open-loop phases of `results`."""
    timelines = [
        replace(each, phases=[phase for phase in each.phases if phase.name not in WORKLOADS]) for each in results
    ]
    axis_seconds = max(len(list_seconds(timeline)) for timeline in timelines)
    height = len(timelines) * PANEL_HEIGHT + LEGEND_HEIGHT
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" width="{WIDTH}" height="{height}"'
        ' font-family="sans-serif" font-size="12">',
        draw_rectangle(0, 0, WIDTH, height, "white"),
    ]
    for index, timeline in enumerate(timelines):
        elements.append(f'<g transform="translate(0 {index * PANEL_HEIGHT})">')
        elements.extend(draw_panel(timeline, axis_seconds))
        elements.append("</g>")
    return "\n".join([*elements, *draw_legend(height - 12), "</svg>", ""])
