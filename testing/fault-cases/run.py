#!/usr/bin/env python3
"""Runs fault cases on separate processes and real stores. Exits with 1 unless exactly those of open bugs fail."""
import argparse
import multiprocessing
import os
import signal
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
from harness.registry import ROOT, RegisteredCase, load_cases
from harness.stores import PROJECT_DIRECTORY, run_command
from harness.worker import run_feature

RELEASES = {"PREVIOUS_RELEASE": "6105ff6", "PREVIOUS_RELEASE_DIRECTORY": "73584b5f", "LATEST_RELEASE_DIRECTORY": "499bfd9b"}
MAX_THREAD_COUNT = 3  # Per feature, whose cases share one broker and one OpenSearch node.


def is_selected(case: RegisteredCase, selector: str) -> bool:
    if selector in ("all", "controls"):
        return not case.feature.startswith("loads/") and (selector == "all" or case.name.endswith("-control"))
    return selector in (case.name, case.feature, case.feature.split("/")[0])


def prepare_programs(needs_releases: bool) -> None:
    os.environ["JAVA_HOME"] = run_command("bash", "-c", 'source scripts/jdk.sh && select_jdk && echo "$JAVA_HOME"')
    run_command("scripts/install-servers.sh")
    run_command("scripts/install-prometheus.sh")
    run_command("scripts/build.sh", "cli", "testing/testbed/runner")
    for variable, commit in RELEASES.items() if needs_releases else ():
        directory = Path(os.environ.setdefault(variable, str(PROJECT_DIRECTORY / f".cache/release-{commit}")))
        if not (directory / "bin/catchup").exists():
            directory.mkdir(parents=True, exist_ok=True)
            with tempfile.TemporaryDirectory() as source_directory:
                run_command("bash", "-c", 'git archive "$0" | tar -x -C "$1"', commit, source_directory)
                tarball = Path(source_directory, run_command(Path(source_directory, "scripts/package.sh")))
                run_command("tar", "-xzf", tarball, "-C", directory, "--strip-components=1")


def run_cases(cases: list[RegisteredCase], job_count: int) -> dict[str, str]:
    names_by_feature = defaultdict(list)
    for case in cases:
        names_by_feature[case.feature].append(case.name)
    groups = sorted(names_by_feature.values(), key=len, reverse=True)
    thread_count = min(len(cases) // len(groups), job_count, max(MAX_THREAD_COUNT, job_count // len(groups)))
    with ProcessPoolExecutor(job_count // thread_count, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as executor:
        results = executor.map(run_feature, groups, [thread_count] * len(groups))
        return {name: outcome for outcomes in results for name, outcome in outcomes.items()}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("selectors", nargs="+", metavar="SELECTOR",
                        help="all, controls, quick, loads, a feature such as stores or stores/kafka, or the name of a case")
    parser.add_argument("--list", action="store_true", help="print the selected cases instead of running them")
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2), help="cases at once")
    options = parser.parse_args()
    all_cases = load_cases().values()
    is_quick = options.selectors == ["quick"]
    quick_names = (ROOT / "quick.txt").read_text().split()
    selectors = [name for selector in options.selectors for name in (quick_names if selector == "quick" else [selector])]
    for selector in selectors:
        if not any(is_selected(case, selector) for case in all_cases):
            parser.error(f"no case matches {selector!r}; 'all --list' prints the names and features")
    if options.jobs < 1:
        parser.error(f"--jobs must be positive: jobs={options.jobs}")
    cases = [case for case in all_cases if any(is_selected(case, selector) for selector in selectors)]
    if options.list:
        print(*(f"{case.feature}\t{case.name}\t{case.description}" for case in cases), sep="\n")
        return 0

    os.chdir(PROJECT_DIRECTORY)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    prepare_programs(needs_releases=not is_quick)
    outcomes = run_cases(cases, options.jobs)

    open_bugs = dict(line.split("\t") for line in (ROOT / "expected-failures.tsv").read_text().splitlines())
    unexpected_names = [name for name, outcome in outcomes.items()
                        if outcome != ("FAIL" if name in open_bugs else "PASS") and (outcome != "SKIP" or name in quick_names)]
    for name in unexpected_names:
        print(f"unexpected {outcomes[name]}: {name} {open_bugs.get(name, '')}")
    print(f"{dict(Counter(outcomes.values()))}; {len(unexpected_names)} unexpected")
    return 1 if unexpected_names else 0


if __name__ == "__main__":
    sys.exit(main())
