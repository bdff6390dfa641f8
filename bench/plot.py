#!/usr/bin/env python3
"""Draws the first figure of each row of a benchmark's table as a bar: table in, SVG out."""

import argparse
import html
import re
import sys

ROW, LEFT, WIDTH = 20, 150, 380

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("title")
title = html.escape(parser.parse_args().title)
rows = re.findall(r"^\| ([^|]+?) \| ([\d.]+)", sys.stdin.read(), re.MULTILINE)
most = max(float(figure) for _, figure in rows)
print(
    f'<svg xmlns="http://www.w3.org/2000/svg" width="600" height="{ROW * (len(rows) + 2)}" '
    'font-family="sans-serif" font-size="12">\n<rect width="100%" height="100%" fill="white"/>'
)
print(f'<text x="{LEFT}" y="18" font-weight="bold">{title}</text>')
for n, (label, figure) in enumerate(rows):
    y, width = ROW * n + 30, round(WIDTH * float(figure) / most)
    colour = "#1f6fb2" if label.startswith("Muster") else "#8a949c"
    print(
        f'<text x="{LEFT - 6}" y="{y + 12}" text-anchor="end">{html.escape(label)}</text>'
        f'<rect x="{LEFT}" y="{y}" width="{width}" height="15" fill="{colour}"/>'
        f'<text x="{LEFT + width + 5}" y="{y + 12}">{figure}</text>'
    )
print("</svg>")
