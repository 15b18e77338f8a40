#!/usr/bin/env python3
"""Fails if a case of run.sh failed without an open bug, or passed with one. Usage: check-results.py OUTPUT_DIRECTORY"""

import re
import sys
from pathlib import Path

expected_lines = Path(__file__).with_name("expected-failures.tsv").read_text().splitlines()
expected_failures = {tuple(line.split("\t")[:2]) for line in expected_lines}
results = [
    (log_file.name.removesuffix("-all.log"), case, outcome)
    for log_file in sorted(Path(sys.argv[1]).glob("*-all.log"))
    for outcome, case in re.findall(r"^(PASS|FAIL|ERROR) ([\w-]+)", log_file.read_text(), re.MULTILINE)
]
mismatches = [
    f"{area} {case}: unexpected {outcome}"
    for area, case, outcome in results
    if outcome != ("FAIL" if (area, case) in expected_failures else "PASS")
]
print(*mismatches, f"{len(results)} results, {len(mismatches)} unexpected", sep="\n")
sys.exit(1 if mismatches or not results else 0)
