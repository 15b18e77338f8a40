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
from deployment.servers import build_product_command
from deployment.upgrade_schedule import ORDERS, draw_upgrade


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--source", choices=["postgresql", "mysql", "kafka", "kafka-compacted"], required=True)
    schedule_group = parser.add_mutually_exclusive_group()
    schedule_group.add_argument("--outages", choices=PROFILES, default="mixed")
    schedule_group.add_argument("--upgrade", choices=ORDERS, help="upgrades from --previous-catchup under load")
    parser.add_argument("--named-tables", action="store_true", help="two tables or topics; for a database, also a joined view")
    parser.add_argument("--starved", action="store_true", help="for too few cores: waits longer for the cluster to start")
    parser.add_argument("--faults", choices=["dense", "sparse"], default="dense")
    parser.add_argument("--duration-seconds", type=int, default=400)
    parser.add_argument("--base-port", type=int, default=12000, help="the first of 18 ports")
    parser.add_argument("--driver-host", default="127.0.0.1", help="also the host of every process without --host")
    parser.add_argument("--host", action="append", default=[], metavar="PROCESS=HOST", help=str(topology.PROCESSES))
    parser.add_argument("--data-directory", type=Path, help="default: RUN_DIRECTORY/data")
    parser.add_argument("--catchup", type=Path, required=True, help="bin/catchup of the unpacked tarball")
    parser.add_argument("--previous-catchup", type=Path, help="the launcher of the previous release")
    parser.add_argument("--postgresql-directory", type=Path, required=True)
    parser.add_argument("--mysql-directory", type=Path)
    parser.add_argument("--kafka-classpath")
    arguments = parser.parse_args()
    if bool(arguments.upgrade) != bool(arguments.previous_catchup):
        parser.error("--upgrade and --previous-catchup require each other")
    if arguments.upgrade and arguments.named_tables:
        parser.error("--upgrade excludes --named-tables, which the previous release lacks")
    if arguments.source == "mysql" and not arguments.mysql_directory:
        parser.error("--source mysql requires --mysql-directory")
    return arguments


def draw_schedule(arguments):
    seeded_random = random.Random(arguments.seed)
    if arguments.upgrade:
        return draw_upgrade(arguments.upgrade, seeded_random)
    return draw_outages(arguments.outages, arguments.duration_seconds, seeded_random)


def build_plan(arguments):
    hosts = dict(assignment.split("=") for assignment in arguments.host)
    table_views = {"postgresql": topology.POSTGRESQL_VIEWS, "mysql": topology.MYSQL_VIEWS}.get(arguments.source)
    if table_views and arguments.named_tables:
        settings = {"watermark": "contiguous" if arguments.seed % 2 else "max_applied", "filtered": False, "has_count": arguments.seed % 4 > 1}
        table_views = table_views | {topology.JOINED_VIEW: settings}
    processes, outages, failover_seconds = topology.PROCESSES, draw_schedule(arguments), None
    if arguments.source == "mysql":
        processes = [*processes, topology.FIRST_PRIMARY]
        failover_seconds = random.Random(f"{arguments.seed} failover").uniform(0.1, 0.5) * arguments.duration_seconds
        # Until the failover, an outage of this process would not be one of the source.
        outages = [event for event in outages if event["target"] != topology.SOURCE or event["start"] > failover_seconds + 15]
    return {
        "seed": arguments.seed,
        "source": arguments.source,
        "named_tables": arguments.named_tables,
        "shard_count": 1 if table_views and not arguments.named_tables else 2,
        "views": table_views or topology.KAFKA_VIEWS,
        "faults": arguments.faults,
        "starved": arguments.starved,
        "duration_seconds": arguments.duration_seconds,
        "driver_host": arguments.driver_host,
        "addresses": {
            process: [hosts.get(process, arguments.driver_host), arguments.base_port + 2 * index]
            for index, process in enumerate(processes)
        },
        "data_directory": str((arguments.data_directory or arguments.run_directory / "data").absolute()),
        "catchup": str(arguments.catchup.absolute()),
        "previous_catchup": arguments.previous_catchup and str(arguments.previous_catchup.absolute()),
        "postgresql_directory": str(arguments.postgresql_directory.absolute()),
        "mysql_directory": arguments.mysql_directory and str(arguments.mysql_directory.absolute()),
        "kafka_classpath": arguments.kafka_classpath,
        "outages": outages,
        "failover_seconds": failover_seconds,
    }


def main():
    arguments = parse_arguments()
    plan, run_directory = build_plan(arguments), arguments.run_directory
    run_directory.mkdir(parents=True)
    (run_directory / "plan.json").write_text(json.dumps(plan, indent=1))
    token = secrets.token_hex(32)
    (run_directory / "operator.token").write_text(token)
    tokens = [{"name": "operator", "role": "operate", "sha256": hashlib.sha256(token.encode()).hexdigest()}]
    cluster = topology.build_cluster_file(plan) | {"hash_seed": 1, "security": {"certificate_directory": "security", "tokens": tokens}}
    (run_directory / "cluster.yaml").write_text(json.dumps(cluster, indent=1))
    if plan["previous_catchup"]:
        previous_cluster = topology.convert_for_previous_release(cluster)
        (run_directory / "previous-cluster.yaml").write_text(json.dumps(previous_cluster, indent=1))
    command = build_product_command(plan, run_directory, bool(plan["previous_catchup"]), "init", "certificates")
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main()
