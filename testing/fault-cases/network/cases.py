#!/usr/bin/env python3
"""Cases with faults on single links. Usage: cases.py CASE... | list | all | controls. See record/case_runner.py for the environment."""
import contextlib
import shutil
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "record"))
from case_runner import VerdictError, build_view, main, register_case
from cluster import MONITORS, get_time

SHARED_TABLE_OPTIONS = {"source": "kafka", "shard_count": 2, "views": {"replica": build_view(None, is_shared=True)}}


def get_auditing_agent(cluster):
    return cluster.get_verdicts()[0]["source"]["agent"]


@contextlib.contextmanager
def inject_fault(cluster, fault):
    """Applies `fault` for the duration of the block. None applies no fault."""
    if fault == "restart":
        cluster.kill_process("copy-0", is_clean=True)
        yield
        cluster.sleep_seconds(1)
        cluster.start_process("copy-0")
        return
    agent = get_auditing_agent(cluster)
    links = {"one-agent": [("copy-0", agent)], "both-agents": [("copy-0", name) for name in cluster.source_agents], "store": [("copy-0", "store-0")]}
    cuts = cluster.cut_links(links.get(fault, []), "drop" if fault == "one-agent" else "reset")
    cluster.sleep_seconds(0.2 if fault == "one-agent" else 2)
    yield
    cluster.sleep_seconds(6)
    cluster.restore_links(cuts)


def require_finding(cluster, description):
    if not cluster.poll_until(cluster.list_findings, 75):
        raise VerdictError(f"no finding 75 s after {description}: {cluster.describe_verdicts()}")


@register_case(views={"replica": build_view(None)}, control={"fault": None},
               variants={"restart": {"fault": "restart"}})
def check_cut_loses_inference(cluster, fault="store"):
    """network-2: under `watermark: inferred`, the writes that follow a skip during a link fault move the watermark past it."""
    cluster.start_all(views={"replica": {"projection": {"fields": {"version": "integer", "state": "string"}}, "watermark": "inferred"}})
    cluster.write_keys(range(50, 70))
    cluster.sleep_seconds(4)
    with inject_fault(cluster, fault):
        cluster.appliers["replica"].skipped_keys.add("s0-100")
        cluster.write_keys(range(100, 140))
    require_finding(cluster, "the links were restored, with 39 applied writes above the skip")


@register_case(views={"replica": build_view(None)}, control={"fault": None},
               variants={"same-round": {"fault": None, "held_seconds": 0},
                         "shared": {"fault": "both-agents", "cluster_options": SHARED_TABLE_OPTIONS},
                         "shared-control": {"fault": None, "cluster_options": SHARED_TABLE_OPTIONS}})
def check_cut_loses_removal(cluster, fault="one-agent", held_seconds=2.2):
    """network-3: a row that a copy without a watermark receives and loses during a link fault is a finding."""
    cluster.start_all()
    cluster.write_keys(range(50, 70))
    cluster.sleep_seconds(4)
    with inject_fault(cluster, fault):
        cluster.sleep_seconds(1)
        cluster.write_keys([100])
        while not cluster.appliers["replica"].rows.get("s0-100"):
            cluster.sleep_seconds(0.02)
        cluster.sleep_seconds(held_seconds)
        cluster.appliers["replica"].commit_rows({"s0-100": None}, cause="damage")
    require_finding(cluster, f"the copy lost a row that it had held for {held_seconds} s")


@register_case(source="kafka", shard_count=4, views={"replica": build_view(is_shared=True)},
               control={"cluster_options": {"views": {"replica": build_view()}}})
def check_shared_table_failover(cluster):
    """network-5: one silent source agent of two costs no verdict."""
    def write_continuously():
        while True:
            cluster.write_rows({f"s{shard}-{cluster.version + 100}": cluster.create_row() for shard in range(4)})
            cluster.sleep_seconds(0.2)
    cluster.start_all()
    cluster.start_thread(write_continuously)
    cluster.appliers["replica"].commit_rows({"s0-7": None}, cause="damage")
    cluster.wait_until("a finding opens", cluster.list_findings)
    cluster.sleep_seconds(5)
    cluster.send_signal(get_auditing_agent(cluster), signal.SIGSTOP)
    start_time, unknown_samples = get_time(), []
    while get_time() < start_time + 45:
        unknown_samples += [(round(get_time() - start_time, 1), verdict["shard"], verdict["reason"])
                            for verdict in cluster.get_verdicts() if verdict["status"] == "UNKNOWN"]
        cluster.sleep_seconds(0.25)
    if unknown_samples:
        raise VerdictError(f"UNKNOWN from {unknown_samples[0][0]} s to {unknown_samples[-1][0]} s after the pause: "
                           f"{sorted({sample[1:] for sample in unknown_samples})}")


@register_case(source="kafka", shard_count=8, source_agent_count=3, views={"replica": build_view(is_shared=True)}, control={"cuts_agents": False})
def check_unreachable_shard_closes_finding(cluster, cuts_agents=True):
    """network-1: the finding of an extra row in a shared table stays open through a rescan while another shard has no source agent."""
    cluster.start_all(key_count=10)
    cluster.appliers["replica"].commit_rows({"s0-extra": [-1, "live"]}, cause="damage")
    finding = cluster.wait_until("a finding opens", cluster.list_findings)[0]
    cluster.query_api(f"findings/{finding['id']}/ack", {"note": "under investigation", "author": "case"})
    other_agents = set(cluster.source_agents) - {get_auditing_agent(cluster)} if cuts_agents else set()
    cuts = cluster.cut_links([("copy-0", name) for name in other_agents], "reset")
    store_cuts = cluster.cut_links([("copy-0", "store-0")], "reset")
    cluster.sleep_seconds(3)
    cluster.restore_links(store_cuts)
    closed_findings = cluster.poll_until(lambda: cluster.list_findings("closed"), 20)
    verdicts = cluster.describe_verdicts()
    cluster.restore_links(cuts)
    if closed_findings:
        successors = cluster.poll_until(cluster.list_findings, 20) or []
        raise VerdictError(f"{finding['id']} closed as {closed_findings[0]['resolution']}; open findings and notes after the cut: "
                           f"{[(item['id'], item['notes']) for item in successors]}; during the cut: {verdicts}")


@register_case(views={"replica": build_view(None)}, control={"cuts_monitors": False})
def check_late_backup_refused(cluster, cuts_monitors=True):
    """network-4: a copy agent with an empty disk restores the monitors' backup, even if they reach it 25 s after its start."""
    cluster.start_all()
    cluster.write_keys(range(50, 70))
    cluster.sleep_seconds(4)
    keys = [f"s0-{number}" for number in range(55, 58)]
    cluster.appliers["replica"].commit_rows(dict.fromkeys(keys), cause="damage")
    cluster.wait_until("three records are in findings", lambda: cluster.count_records() == 3)
    cluster.sleep_seconds(5)
    cluster.kill_process("copy-0")
    shutil.rmtree(cluster.get_data_directory("copy-0"))
    cuts = cluster.cut_links([(name, "copy-0") for name in MONITORS if cuts_monitors], "reset")
    cluster.start_process("copy-0")
    cluster.sleep_seconds(25)
    cluster.restore_links(cuts)

    def list_statuses():
        return [(cluster.query_api(f"explain?key={key}") or {}).get("status") for key in keys]
    if not cluster.poll_until(lambda: set(list_statuses()) == {"MISSING"}, 65):
        raise VerdictError(f"65 s after the cut, explain says {list_statuses()} for {keys}; export: {cluster.query_api('findings/export')[-1]}")


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
