#!/usr/bin/env python3
"""Reproduces the bugs procedures-N. Run from the project's root: cases.py CASE... | all | controls | list.

PREVIOUS_RELEASE_DIRECTORY is the unpacked release 73584b5f; the default is .cache/release-73584b5f.
"""
import hashlib
import os
import shutil
import ssl
import sys
from pathlib import Path

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path[:0] = [str(HARNESS_DIRECTORY), str(HARNESS_DIRECTORY / "operator")]
from monitor_harness import poll_until
from node_harness import DETECTION_SECONDS, main, register_case
from procedure_harness import PREVIOUS_LAUNCHER, AuditedCluster, TopicCluster
from store_harness import VerdictError, build_insert, sleep_seconds, wait_until

THREE_MONITORS = ("m0", "m1", "m2")


@register_case(control={"keeps_checkpoint": False})
def check_upgrade_keeps_outdated_hash(case, keeps_checkpoint=True):
    """procedures-1: after the upgrade, a document that still serves its previous `acl.owner` is not CAUGHT_UP."""
    case.initial_nodes = []
    case.create_topic()
    case.create_index()
    case.replicate_documents({key: {"owner": "alice"} for key in range(1, 21)}, {key: {"acl": {"owner": "alice"}} for key in range(1, 21)})
    case.audit_topic(case.build_index_config(), projection={"fields": {"acl.owner": {"type": "string", "from": "owner"}}})
    case.nodes["run"] = case.start_process("run", PREVIOUS_LAUNCHER, "run", "--config", "catchup.yaml", env=case.build_environment())
    wait_until("catchup responds", lambda: case.query_api("status"))
    case.assert_baseline()
    case.produce_records({7: {"owner": "bob"}})
    case.call_opensearch("POST", f"{case.identifier}/_update/7?refresh=true", {"doc": {"acl.owner": "bob"}})
    case.commit_offsets()
    sleep_seconds(3)
    case.replicate_documents({21: {"owner": "alice"}}, {21: {"acl": {"owner": "alice"}}})
    case.call_opensearch("POST", f"{case.identifier}/_flush")
    sleep_seconds(20)
    case.stop_nodes("run")
    if not keeps_checkpoint:
        shutil.rmtree(case.directory / "data/agent")
    case.start_nodes("run")
    hit_count = case.call_opensearch("GET", f"{case.identifier}/_count?q=acl.owner:alice%20AND%20_id:7")["count"]
    case.observations.append(f"the search for the previous owner has hit_count={hit_count}")
    case.assert_within(DETECTION_SECONDS + 30, "for key 7 after the upgrade", "MISSING")


@register_case(control={"delay_seconds": 4})
def check_nodes_shows_stopped_process(case, delay_seconds=0):
    """procedures-2: a rolling restart that waits for `nodes` keeps a lagging copy LAGGING."""
    def has_no_problem():
        body = cluster.call_api("m0", "nodes")[1]
        return not body["degraded_shards"] and all(node["state"] == "up" and not node["problems"] for node in body["nodes"])
    cluster = AuditedCluster(case)
    cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_for_status("CAUGHT_UP")
    case.copy.execute_sql("ALTER SUBSCRIPTION items DISABLE")
    sleep_seconds(2)
    case.source.execute_sql("UPDATE items SET title = 'new' WHERE id < 10")
    cluster.wait_for_status("LAGGING")
    for _ in range(3):
        for name in ("s0", "s1"):
            wait_until("`nodes` shows no problem", has_no_problem)
            start_count = cluster.read_log(name).count("is listening")
            cluster.stop_nodes(name)
            cluster.start_nodes(name)
            sleep_seconds(delay_seconds)
            if has_no_problem() and cluster.read_log(name).count("is listening") == start_count:
                case.observations.append(f"`nodes` shows {name} as up and ready before it listens")
        sleep_seconds(10)
        if not poll_until(lambda: cluster.get_verdict("m0")["status"] == "LAGGING", 40):
            raise VerdictError(f"expected LAGGING, got {cluster.get_verdict('m0')['reason']}")


@register_case(control={"new_name": "m3"})
def check_moved_monitor_is_no_replica(case, new_name=None):
    """procedures-3: once /readyz and `nodes` show no problem after a monitor's move, the loss of one monitor is survived."""
    cluster = AuditedCluster(case, THREE_MONITORS, ("s0",))
    finding_id = cluster.start_with_finding()
    cluster.add_note("m0", finding_id, "ticket 1")
    cluster.stop_nodes("m0")
    name = new_name or "m0"
    del cluster.monitor_entries["m0"]  # set_monitors allocates new addresses.
    cluster.set_monitors(name, "m1", "m2")
    wait_until("m1 or m2 leads", lambda: cluster.call_api("m1", "nodes")[1]["leader"] in ("m1", "m2"))
    cluster.start_nodes(name)
    sleep_seconds(15)
    if not poll_until(lambda: cluster.is_ready(name) and cluster.run_client("nodes").returncode == 0, 30):
        return case.observations.append("the move is reported as a problem")
    case.observations.append(f"/readyz of {name} is 200, `nodes` exits with 0, and the members are {cluster.list_members('m1')}")
    cluster.add_note("m2", finding_id, "ticket 2")
    cluster.stop_nodes("m1", is_crash=True)
    sleep_seconds(5)
    if not poll_until(lambda: cluster.call_api("m2", f"findings/{finding_id}/ack", {"note": "ticket 3"})[0] == 200, 60):
        raise VerdictError(f"with only m1 down, m2 accepts no note for 60 s, and says {cluster.get_verdict('m2')['status']} "
                           f"{cluster.get_verdict('m2')['reason']}")


@register_case(control={"single_count": 3})
def check_note_goes_to_other_findings(case, single_count=19):
    """procedures-4: when the agents are replaced, the keys of a range finding keep its note."""
    cluster = AuditedCluster(case, source_names=("s0",))
    cluster.config["views"]["copy"]["watermark"] = "max_applied"
    cluster.write_config()
    cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_for_status("CAUGHT_UP")
    case.source.execute_sql("".join(build_insert(key, key) for key in range(101, 301)))
    sleep_seconds(4)
    keys = {*range(102, 102 + 10 * single_count, 10), 295, 296, 297}
    case.copy.execute_sql(f"DELETE FROM items WHERE id IN {tuple(keys)}")
    cluster.add_notes(keys)
    case.source.execute_sql(build_insert(1001, 6000))
    sleep_seconds(4)
    with cluster.check_procedure(settle_seconds=25):
        cluster.stop_nodes("s0", "c0")
        cluster.config["agents"] = [cluster.build_agent("n0", source=True, copies=[cluster.copy_entry])]
        cluster.write_config()
        cluster.start_nodes("n0")
        sleep_seconds(10)


@register_case(control={"adds_partitions": False}, added_partitions_retained={"scope": "retained"})
def check_added_partitions_discard_state(case, adds_partitions=True, scope="complete"):
    """procedures-5: after source.shards is raised, the loss of a verified row that retention has trimmed is still MISSING."""
    cluster = TopicCluster(case, scope)
    cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_for_status("CAUGHT_UP")
    cluster.trim_topic()
    if adds_partitions:
        case.call_kafka("add-partitions", 3)
        case.offsets.update({1: 0, 2: 0})
        sleep_seconds(8)
        cluster.config["source"]["shards"] = 3
        cluster.write_config()
    cluster.replicate_rows(111, 120)
    sleep_seconds(15)
    case.observations.append(f"the intact copy is {cluster.describe_shard()}")
    case.copy.execute_sql("DELETE FROM items WHERE id = 7")
    if not poll_until(lambda: cluster.get_verdict("m0")["status"] == "MISSING", DETECTION_SECONDS + 10):
        raise VerdictError(f"expected MISSING for row 7, got {cluster.describe_shard()}")


@register_case(control={"adds_table": False}, added_second_table={"initial_count": 1},
               added_table_new_publication={"initial_count": 1, "keeps_publication": False})
def check_added_table_discards_history(case, adds_table=True, initial_count=2, keeps_publication=True):
    """procedures-5: a copy that is behind stays LAGGING when the source, which has durable slots, gets another table."""
    def set_tables(count):
        tables = ["items", "second", "third"][:count]
        cluster.config["source"]["shards"] = count
        cluster.config["source"]["options"]["table"] = {str(shard): table for shard, table in enumerate(tables)}
        cluster.write_config()
    cluster = AuditedCluster(case)
    case.source.execute_sql("CREATE TABLE second (LIKE items INCLUDING ALL); CREATE TABLE third (LIKE items INCLUDING ALL); "
                            + ("ALTER PUBLICATION items ADD TABLE second, third" if keeps_publication
                               else "CREATE PUBLICATION catchup FOR TABLE items, second, third"))
    case.source.execute_sql("ALTER SYSTEM SET max_slot_wal_keep_size = '1GB'")
    case.source.execute_sql("SELECT pg_reload_conf()")
    cluster.config["views"]["copy"]["shards"] = "0"
    set_tables(initial_count)
    cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_for_status("CAUGHT_UP")
    case.copy.execute_sql("ALTER SUBSCRIPTION items DISABLE")
    sleep_seconds(2)
    case.source.execute_sql("UPDATE items SET title = 'new' WHERE id < 10")
    cluster.wait_for_status("LAGGING")
    set_tables(initial_count + adds_table)
    sleep_seconds(15)
    if not poll_until(lambda: cluster.get_verdict("m0")["status"] == "LAGGING", 40):
        raise VerdictError(f"expected LAGGING, got {cluster.get_verdict('m0')['reason']}")
    slot_query = "SELECT count(*) FROM pg_replication_slots WHERE starts_with(slot_name, 'catchup_')"
    if not poll_until(lambda: int(case.source.execute_sql(slot_query)) == 2, 40):
        raise VerdictError(f"expected 2 slots, got {case.source.execute_sql(slot_query)}")


@register_case()
def check_blocked_thread_is_reported(case):
    """agent-1: `nodes` shows an agent whose write of a checkpoint blocks, and no problem once it continues."""
    def list_problems():
        return [problem for node in cluster.call_api("m0", "nodes")[1]["nodes"] for problem in node["problems"]]
    cluster = AuditedCluster(case, source_names=("s0",))
    cluster.config["audit"] = {"round_interval": "200ms"}
    cluster.write_config()
    cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_for_status("CAUGHT_UP")
    path = cluster.get_data_directory("s0") / "checkpoints/source-0.tmp"
    wait_until("the first checkpoint exists", path.with_suffix("").exists)
    os.mkfifo(path)  # Opening it for writing blocks until it has a reader.
    case.source.execute_sql("UPDATE items SET title = 'new' WHERE id < 10")
    if not poll_until(lambda: any("source-checkpoint has been blocked" in problem for problem in list_problems()), 100):
        raise VerdictError(f"expected a blocked thread, got {list_problems()}")
    path.read_bytes()
    if not poll_until(lambda: not list_problems(), 60):
        raise VerdictError(f"expected no problem, got {list_problems()}")


@register_case(control={"is_trimmed": False})
def check_range_stays_open(case, is_trimmed=True):
    """procedures-6: findings close once their keys have been written again and applied."""
    cluster = TopicCluster(case, "retained")
    cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_for_status("CAUGHT_UP")
    case.copy.execute_sql("DELETE FROM items WHERE id IN (7, 20, 21, 22)")
    cluster.add_notes({7, 20, 21, 22})
    if is_trimmed:
        cluster.trim_topic()
    cluster.stop_nodes("s0", "s1", "c0")
    cluster.config["agents"] = [cluster.build_agent("n0", source=True, copies=[cluster.copy_entry])]
    cluster.write_config()
    cluster.start_nodes("n0")
    sleep_seconds(5)
    cluster.wait_for_status("MISSING")
    sleep_seconds(10)
    exported_keys = cluster.export_keys()
    case.observations.append(f"the export is {sorted(exported_keys) if exported_keys else 'incomplete'}")
    cluster.replicate_rows(1, 110)
    if not poll_until(lambda: cluster.get_verdict("m0")["status"] == "CAUGHT_UP", DETECTION_SECONDS):
        raise VerdictError(f"60 s after every key was written again and applied, the copy is {cluster.describe_shard()}, "
                           f"verified to {cluster.get_verdict('m0')['verified_position']}")


@register_case(control={"delay_seconds": 20})
def check_ready_before_transfer(case, delay_seconds=0):
    """procedures-7: replacing the source agents one at a time, each after `nodes` shows no problem, keeps the audit of trimmed keys."""
    def has_no_problem():
        body = cluster.call_api("m0", "nodes")[1]
        return "s2" in (node["name"] for node in body["nodes"]) and not body["degraded_shards"] and not any(node["problems"] for node in body["nodes"])
    cluster, token = TopicCluster(case, "retained"), "operator-token"
    agents, new_agents = cluster.config["agents"], [cluster.build_agent(name, source=True) for name in ("s2", "s3")]
    cluster.config.update(agents=agents + new_agents, security={"certificate_directory": "security", "tokens": [
        {"name": "operator", "role": "operate", "sha256": hashlib.sha256(token.encode()).hexdigest()}]})
    cluster.write_config()
    cluster.run_cli("init", "certificates", "--config", "catchup.yaml").check_returncode()
    cluster.headers = {"Authorization": f"Bearer {token}"}
    cluster.tls_context = ssl.create_default_context(cafile=case.directory / "security/ca.crt")
    cluster.config["agents"] = agents
    cluster.write_config()
    cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_for_status("CAUGHT_UP")
    cluster.trim_topic()
    agents[0] = new_agents[0]
    cluster.write_config("s2.yaml")  # The new host has the file before the others.
    cluster.start_nodes("s2", file_name="s2.yaml")
    sleep_seconds(20)
    cluster.write_config()
    wait_until("`nodes` shows s2 and no problem", has_no_problem)
    sleep_seconds(delay_seconds)
    agents[1] = new_agents[1]
    for file_name in ("catchup.yaml", "s2.yaml"):
        cluster.write_config(file_name)
    cluster.start_nodes("s3")
    sleep_seconds(15)
    case.copy.execute_sql("DELETE FROM items WHERE id = 7")
    if not poll_until(lambda: cluster.get_verdict("m0")["status"] == "MISSING", DETECTION_SECONDS + 10):
        raise VerdictError(f"expected MISSING for row 7, got {cluster.describe_shard()}")


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
