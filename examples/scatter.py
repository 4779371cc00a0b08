"""Scatter plots side by side, as SVG. The vertical axis runs from 0 to 1."""

import math
from collections.abc import Iterator
from typing import NamedTuple

WIDTH, HEIGHT = 340, 200  # Of one panel's axes.
LEFT, TOP, GAP, BOTTOM = 56, 92, 44, 52
COLOURS = "#1a7f5a", "#c2571a"


class Panel(NamedTuple):
    title: str
    subtitle: str
    points: list[tuple[float, float]]


def draw(title: str, x_label: str, y_label: str, panels: list[Panel]) -> str:
    most = max(x for panel in panels for x, _ in panel.points)
    step = max(1, math.ceil(most / 7))
    ticks = range(0, math.ceil(most) + step, step)
    width, height = LEFT + len(panels) * (WIDTH + GAP) - GAP // 2, TOP + HEIGHT + BOTTOM
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" '
        'font-family="sans-serif" font-size="11" text-anchor="middle" fill="#333">',
        '<rect width="100%" height="100%" fill="white"/>',
        f'<text x="{width / 2}" y="26" font-size="15">{title}</text>',
        f'<text transform="translate(16 {TOP + HEIGHT / 2}) rotate(-90)">{y_label}</text>',
    ]
    for index, (panel, colour) in enumerate(zip(panels, COLOURS)):
        parts.append(f'<g transform="translate({LEFT + index * (WIDTH + GAP)} {TOP})">')
        parts.extend(_panel(panel, colour, ticks, x_label))
        parts.append("</g>")
    return "\n".join([*parts, "</svg>\n"])


def _panel(panel: Panel, colour: str, ticks: range, x_label: str) -> Iterator[str]:
    middle, scale = WIDTH / 2, WIDTH / ticks[-1]
    yield f'<text x="{middle}" y="-34" font-size="14" fill="{colour}">{panel.title}</text>'
    yield f'<text x="{middle}" y="-16">{panel.subtitle}</text>'
    for fifth in range(6):
        y = HEIGHT * (5 - fifth) // 5
        yield f'<path d="M0 {y}h{WIDTH}" stroke="#ddd"/>'
        yield f'<text x="-16" y="{y + 4}">{fifth / 5}</text>'
    for tick in ticks:
        yield f'<text x="{tick * scale:.0f}" y="{HEIGHT + 20}">{tick}</text>'
    yield f'<text x="{middle}" y="{HEIGHT + 40}">{x_label}</text>'
    yield f'<g fill="{colour}" fill-opacity="0.5">'
    for across, up in panel.points:
        yield f'<circle cx="{across * scale:.1f}" cy="{HEIGHT * (1 - up):.0f}" r="4"/>'
    yield "</g>"
