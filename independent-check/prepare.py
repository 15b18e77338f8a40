#!/usr/bin/env python3
"""Writes a run directory: the plan, the cluster file and the credentials."""

import argparse
import hashlib
import json
import random
import secrets
import subprocess
from pathlib import Path

from deployment import topology
from deployment.outage_schedule import PROFILES, draw_outages


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--source", choices=["postgresql", "kafka", "kafka-compacted"], required=True)
    parser.add_argument("--outages", choices=PROFILES, default="mixed")
    parser.add_argument("--faults", choices=["dense", "sparse"], default="dense")
    parser.add_argument("--duration-seconds", type=int, default=400)
    parser.add_argument("--base-port", type=int, default=12000, help="the first of 16 ports")
    parser.add_argument("--driver-host", default="127.0.0.1", help="also the host of every process without --host")
    parser.add_argument("--host", action="append", default=[], metavar="PROCESS=HOST", help=str(topology.PROCESSES))
    parser.add_argument("--data-directory", type=Path, help="default: RUN_DIRECTORY/data")
    parser.add_argument("--catchup", type=Path, required=True, help="bin/catchup of the unpacked tarball")
    parser.add_argument("--postgresql-directory", type=Path, required=True)
    parser.add_argument("--kafka-classpath")
    return parser.parse_args()


def build_plan(arguments):
    hosts = dict(assignment.split("=") for assignment in arguments.host)
    is_postgresql = arguments.source == "postgresql"
    return {
        "seed": arguments.seed,
        "source": arguments.source,
        "shard_count": 1 if is_postgresql else 2,
        "views": topology.POSTGRESQL_VIEWS if is_postgresql else topology.KAFKA_VIEWS,
        "faults": arguments.faults,
        "duration_seconds": arguments.duration_seconds,
        "driver_host": arguments.driver_host,
        "addresses": {
            process: [hosts.get(process, arguments.driver_host), arguments.base_port + 2 * index]
            for index, process in enumerate(topology.PROCESSES)
        },
        "data_directory": str((arguments.data_directory or arguments.run_directory / "data").absolute()),
        "catchup": str(arguments.catchup.absolute()),
        "postgresql_directory": str(arguments.postgresql_directory.absolute()),
        "kafka_classpath": arguments.kafka_classpath,
        "outages": draw_outages(arguments.outages, arguments.duration_seconds, random.Random(arguments.seed)),
    }


def main():
    arguments = parse_arguments()
    plan, run_directory = build_plan(arguments), arguments.run_directory
    run_directory.mkdir(parents=True)
    (run_directory / "plan.json").write_text(json.dumps(plan, indent=1))
    token = secrets.token_hex(32)
    (run_directory / "operator.token").write_text(token)
    tokens = [{"name": "operator", "role": "operate", "sha256": hashlib.sha256(token.encode()).hexdigest()}]
    cluster = topology.build_cluster_file(plan) | {"security": {"certificate_directory": "security", "tokens": tokens}}
    (run_directory / "cluster.yaml").write_text(json.dumps(cluster, indent=1))
    command = [plan["catchup"], "init", "certificates", "--config", run_directory / "cluster.yaml"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
