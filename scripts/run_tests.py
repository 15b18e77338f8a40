"""Builds once, then runs the linters and tests side by side, and last the scenarios. scripts/test.sh starts it."""

import os
import re
import shutil
import signal
import sys
from pathlib import Path
from xml.etree import ElementTree

from job_pool import Job, JobPool, JobResult

CACHE_DIRECTORY = Path(".cache").resolve()
LINT_DIRECTORY = CACHE_DIRECTORY / "lint"
MAVEN = ["./mvnw", "--batch-mode", "--no-transfer-progress"]
SCENARIO_MODULE = "testing/testbed/runner"
CORE_COUNT = len(os.sched_getaffinity(0))
# A slot is one running test. Most of them wait for servers, so even two cores have four slots.
SLOT_COUNT = max(4, CORE_COUNT * 3 // 2)
# The slowest modules, slowest first, with their number of JVMs and the number of tests that each
# runs at once, as its junit-platform.properties states.
PARALLELISM = {
    "monitor": (3, 4),
    "testing/integration-tests": (3, 4),
    "connectors/postgresql": (8, 1),
    "connectors/kafka": (4, 1),
    "connectors/opensearch": (3, 1),
    "cli": (2, 4),
    "connectors/mysql": (3, 1),
    "agent": (2, 1),
    "core": (2, 1),
    "connectors/rocksdb": (1, 1),
    "testing/simulation": (1, 2),
}


def read_dependencies() -> dict[str, set[str]]:
    """Returns the modules that each module directly depends on."""
    modules = [element.text or "" for element in ElementTree.parse("pom.xml").iterfind("{*}modules/{*}module")]
    poms = {module: ElementTree.parse(f"{module}/pom.xml") for module in modules}
    module_by_artifact = {pom.findtext("{*}artifactId"): module for module, pom in poms.items()}
    return {
        module: {module_by_artifact[element.text]
                 for element in pom.iterfind("{*}dependencies/{*}dependency/{*}artifactId")
                 if element.text in module_by_artifact}
        for module, pom in poms.items()}


def select_modules(names: list[str], dependencies: dict[str, set[str]]) -> list[str]:
    """Returns the named modules and all that depend on them, or every module if `names` is empty."""
    selected = {name.rstrip("/") for name in names} or set(dependencies)
    if unknown := selected - dependencies.keys():
        sys.exit(f"catchup: unknown modules {sorted(unknown)}; expected some of: {' '.join(dependencies)}")
    while added := {module for module in dependencies if dependencies[module] & selected} - selected:
        selected |= added
    return [module for module in {**PARALLELISM, **dependencies} if module in selected]


def create_preparation_jobs(modules: list[str]) -> list[Job]:
    return [
        Job("build", ["scripts/build.sh", "--install", *modules]),
        Job("install servers", ["scripts/install-servers.sh"]),
        Job("install browser and Prometheus", ["bash", "-c", "scripts/install-browser.sh && scripts/install-prometheus.sh"]),
    ]


def create_lint_jobs(modules: list[str]) -> list[Job]:
    # Error Prone compiles everything again, so it gets a copy of the tree, away from the running tests.
    shutil.rmtree(LINT_DIRECTORY, ignore_errors=True)
    shutil.copytree(".", LINT_DIRECTORY, ignore=shutil.ignore_patterns(".cache", ".git", "target"))
    shell_scripts = ["catchup", ".ci/run", "distribution/src/bin/catchup"] + [
        str(file.relative_to(LINT_DIRECTORY)) for file in LINT_DIRECTORY.rglob("*.sh")]
    thread_count = min(4, CORE_COUNT)
    # The tests leave half of many cores idle, so it need not wait for slots and end last.
    priority, slot_count = (["nice"], 0) if CORE_COUNT >= 16 else ([], thread_count)
    return [
        Job("lint Java", [*priority, *MAVEN, "--file", str(LINT_DIRECTORY), "--threads", str(thread_count), "--fail-at-end",
                          "-Plint", "--projects", ",".join(modules), "--also-make", "test-compile"], slot_count),
        Job("lint Python", [".cache/servers/ruff/bin/ruff", "check", "--no-cache", "."]),
        Job("lint shell", [".cache/servers/shellcheck/bin/shellcheck", "--external-sources", "--severity=warning",
                           *shell_scripts]),
    ]


def create_module_job(module: str) -> Job:
    fork_count, thread_count = PARALLELISM.get(module, (1, 1))
    fork_count = max(1, min(fork_count, SLOT_COUNT // thread_count))
    return Job(module, [*MAVEN, "--projects", module, f"-DforkCount={fork_count}", "surefire:test"],
               fork_count * thread_count)


def create_integration_job(name: str, module: str, test_pattern: str) -> Job:
    return Job(name, [*MAVEN, "--projects", module, f"-Dit.test={test_pattern}",
                      "failsafe:integration-test", "failsafe:verify"], 2)


def create_system_jobs() -> list[Job]:
    """Returns the jobs that run the packaged product, without limits on its timing."""
    # The examples that start OpenSearch take longest.
    examples = sorted(Path("examples").glob("*/run.sh"), key=lambda script: ("opensearch" not in script.parent.name, script))
    return [
        *(Job(str(script.parent), [str(script), "--check"], 2) for script in examples),
        Job("fault cases", ["testing/fault-cases/run.py", "quick", f"--jobs={max(1, CORE_COUNT // 5)}"], 4),
        create_integration_job("end-to-end", "testing/testbed/end-to-end", "*IT"),
        create_integration_job("latency testbed", SCENARIO_MODULE, "*IT,!ScenarioIT"),
    ]


def print_summary(results: list[JobResult]) -> None:
    """Counts Maven's tests one by one, and every other job as one test."""
    passed_count = failed_count = skipped_count = 0
    for result in results:
        totals = re.findall(r"Tests run: (\d+), Failures: (\d+), Errors: (\d+), Skipped: (\d+)$", result.output, re.MULTILINE)
        total, failures, errors, skipped = map(int, totals[-1]) if totals else (int(result.has_passed), 0, 0, 0)
        passed_count += total - failures - errors - skipped
        failed_count += max(failures + errors, int(not result.has_passed))
        skipped_count += skipped
    if failed_names := [result.job.name for result in results if not result.has_passed]:
        print("FAILED: " + ", ".join(failed_names))
    print(f"{passed_count} passed, {failed_count} failed, {skipped_count} skipped")


def main(names: list[str]) -> int:
    dependencies = read_dependencies()
    modules = select_modules(names, dependencies)
    log_directory = CACHE_DIRECTORY / "test-logs"
    shutil.rmtree(log_directory, ignore_errors=True)
    log_directory.mkdir(parents=True)
    # catchup's jars are installed into .cache; the user's Maven repository is only read.
    os.environ["MAVEN_ARGS"] = "-Dmaven.repo.local=.cache/test-repository -Dmaven.repo.local.tail=~/.m2/repository"
    os.environ["CATCHUP_JARS_INSTALLED"] = "true"
    pool = JobPool(SLOT_COUNT, log_directory)

    if not all(result.has_passed for result in pool.run_jobs(create_preparation_jobs(list(dependencies)))):
        return 1
    module_jobs = [create_module_job(module) for module in modules if any(Path(module).glob("src/test/**/*Test.java"))]
    slow_count = sum(job.name in PARALLELISM for job in module_jobs)
    other_jobs = create_lint_jobs(modules) + ([] if names else create_system_jobs())
    results = pool.run_jobs(module_jobs[:slow_count] + other_jobs + module_jobs[slow_count:])
    if not names:
        # The scenarios have time limits, so they get the machine to themselves.
        results += pool.run_jobs([create_integration_job("scenarios", SCENARIO_MODULE, "ScenarioIT")])
    print_summary(results)
    return 0 if all(result.has_passed for result in results) else 1


if __name__ == "__main__":
    # An exception lets the pool end its jobs.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(main(sys.argv[1:]))
