#!/usr/bin/env python3
"""Cases for OpenSearch probes and replicas, and for file scrubs; see FINDS.md. Run from the project's root: cases.py CASE... | all | controls | list."""
import contextlib
import ctypes
import mmap
import os
import random
import sys
from pathlib import Path
from types import SimpleNamespace

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "indexes"))
from load_stores import OpenSearchStore  # Also extends sys.path.
from embedded_stores import RocksDbWriter
from kafka_harness import VerdictError, build_rows, main, register_case, sleep_seconds
from store_harness import PROJECT_DIRECTORY, allocate_port, wait_until

PREVIOUS_LAUNCHER = Path(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", PROJECT_DIRECTORY / ".cache/release-73584b5f"), "bin/catchup")


def select_previous_release(case):
    def start_nodes(*_, **__):
        case.nodes["run"] = case.start_process("run", PREVIOUS_LAUNCHER, "run", "--config", "catchup.yaml", env=case.build_environment())
        wait_until("catchup responds", lambda: case.assert_nodes_alive() or case.query_api("status"))
    case.start_nodes = start_nodes


def start_single_node(case, *settings):
    """Gives the case an OpenSearch node of its own."""
    port, servers = allocate_port(), case.servers
    case.start_process("opensearch", PROJECT_DIRECTORY / "scripts/run-opensearch.sh", "copy", port, allocate_port(),
                       "-Ediscovery.type=single-node", *settings)
    case.run_kafka("count-brokers")  # Creates the client before case.servers is replaced.
    case.servers = SimpleNamespace(call_kafka=servers.call_kafka, get_address=lambda name: (
        f"http://127.0.0.1:{port}" if name == "opensearch" else servers.get_address(name)))
    case.source_agents, case.initial_nodes = ["source-0"], ["monitor", "source-0", "agent"]
    wait_until("OpenSearch responds", lambda: case.call_opensearch("GET", "_cluster/health?wait_for_status=yellow"))


@register_case(control={"value_count": 1})
def check_mapping_matrix(case, value_count=None):
    """Each accepted combination of a field type, a multi-field type, a nesting depth and a value is intact."""
    lenient = {"ignore_malformed": True}
    types = {name: {"type": name} for name in ("text", "keyword", "match_only_text", "search_as_you_type", "wildcard", "completion", "boolean")}
    types |= {name: {"type": name, **lenient} for name in ("long", "float", "unsigned_long", "date", "ip", "geo_point")}
    types |= {"limited": {"type": "keyword", "ignore_above": 5}, "limitedwildcard": {"type": "wildcard", "ignore_above": 5},
              "stop": {"type": "text", "analyzer": "stop"}, "nonorms": {"type": "text", "analyzer": "stop", "norms": False},
              "normalized": {"type": "keyword", "normalizer": "lowercase", "doc_values": False},
              "count": {"type": "token_count", "analyzer": "stop"}, "scaled": {"type": "scaled_float", "scaling_factor": 100, **lenient}}
    values = ["12", "", " ", "the", "x" * 300, "\U0001f600" * 3, 1.5, True, 1234567, ["", None], ["a", "x" * 300], "NaN", "2020-01-01"][:value_count]
    start_single_node(case)
    case.create_topic()
    case.create_index()
    documents = {f"dynamic-{index}": {f"dynamic{index}": value} for index, value in enumerate(values)}
    for parent, child in [*(("text", name) for name in types), *((name, "keyword") for name in ("wildcard", "match_only_text", "boolean")),
                          ("keyword", "wildcard"), ("keyword", "stop"), ("wildcard", "stop")]:
        name = f"{parent}_{child}"
        properties = {name: {**types[parent], "fields": {"sub": types[child]}}}
        try:
            case.call_opensearch("PUT", f"{case.identifier}/_mapping", {"properties": {**properties, "outer": {
                "type": "nested", "properties": {**properties, "inner": {"type": "nested", "properties": properties}}}}})
        except OSError:
            case.observations.append(f"OpenSearch refuses {name}")
            continue
        for index, value in enumerate(values):
            for depth, document in enumerate([{name: value}, {"outer": [{}, {name: value}]}, {"outer": {"inner": [{name: value}]}}]):
                documents[f"{name}-{index}-{depth}"] = document
    with contextlib.suppress(RuntimeError):
        case.index_documents(documents)
    stored = case.call_opensearch("POST", f"{case.identifier}/_mget?_source=false", {"ids": list(documents)})["docs"]
    documents = {hit["_id"]: documents[hit["_id"]] for hit in stored if hit["found"]}
    case.replicate_documents(documents, {})
    case.audit_topic(case.build_index_config())
    try:
        case.assert_caught_up()
    finally:
        case.observations.append(f"{len(documents)} documents, findings for {sorted(case.export_keys() or ())}")


@register_case(control={"allows_expensive_queries": True}, nested_without_expensive_queries_previous={"runs_previous": True})
def check_nested_without_expensive_queries(case, allows_expensive_queries=False, runs_previous=False):
    """scrubs-1: an intact index has a nested field, and the cluster has search.allow_expensive_queries: false."""
    if runs_previous:
        select_previous_release(case)
    start_single_node(case, f"-Esearch.allow_expensive_queries={str(allows_expensive_queries).lower()}")
    case.audit_index({key: {"tags": [{"name": "draft"}]} for key in range(1, 21)},
                     index={"mappings": {"properties": {"tags": {"type": "nested", "include_in_root": True}}}})
    case.assert_caught_up()


@register_case(control={"price": "12"}, malformed_scaled_float_previous={"runs_previous": True})
def check_malformed_scaled_float(case, price="on request", runs_previous=False):
    """scrubs-2: a scaled_float multi-field with ignore_malformed omits a value that its keyword parent indexes."""
    if runs_previous:
        select_previous_release(case)
    start_single_node(case)
    case.audit_index({key: {"price": price if key == 7 else "9.99"} for key in range(1, 21)}, index={"mappings": {"properties": {"price": {
        "type": "keyword", "fields": {"number": {"type": "scaled_float", "scaling_factor": 100, "ignore_malformed": True}}}}}})
    case.assert_caught_up()


@register_case(control={"new_limit": 256})
def check_nested_lowered_ignore_above(case, new_limit=10):
    """scrubs-3: a nested keyword that was indexed before ignore_above was lowered is still searchable."""
    def build_mapping(limit):
        return {"properties": {"tags": {"type": "nested", "properties": {"name": {"type": "keyword", "ignore_above": limit}}}}}

    case.audit_index({key: {"tags": [{"name": "x" * 20 if key == 7 else "draft"}]} for key in range(1, 21)}, index={"mappings": build_mapping(256)})
    case.assert_baseline()
    case.call_opensearch("PUT", f"{case.identifier}/_mapping", build_mapping(new_limit))
    query = {"nested": {"path": "tags", "query": {"term": {"tags.name": "x" * 20}}}}
    if case.call_opensearch("POST", f"{case.identifier}/_count", {"query": query})["count"] != 1:
        raise RuntimeError("expected the term query to find document 7")
    case.assert_status_absent("MISSING", 60)


@register_case(control={"setting": "number_of_replicas", "counts": (0, 1)})
def check_rebuilt_auto_expanded_replica(case, setting="auto_expand_replicas", counts=("0-0", "0-1")):
    """scrubs-4: the copy agent restarts while a replica is corrupt, and that replica is then rebuilt from the intact primary."""
    case.run_kafka("count-brokers")  # Creates the client before OpenSearchStore replaces case.servers.
    title, corrupt_title, store = "QZXJVKWPFYHB", "QZXJVJWPFYHB", OpenSearchStore(case)
    case.audit_index({**build_rows(1, 100), 7: {"id": 7, "title": title}},
                     index={"settings": {setting: counts[1]}, "mappings": {"properties": {"title": {"type": "text"}}}})
    case.assert_baseline()
    store.wait_for_green()
    store.flush_store()
    [node] = [shard["node"] for shard in case.call_opensearch("GET", f"_cat/shards/{case.identifier}?format=json") if shard["prirep"] == "r"]
    for path in (case.directory / "copy" / node).glob("data/nodes/0/indices/*/0/index/*.cfs"):
        with open(path, "r+b") as file:
            file.write(path.read_bytes().replace(title.encode(), corrupt_title.encode()))
    case.assert_missing(7)
    case.stop_nodes("agent")
    case.start_nodes("agent")
    case.assert_missing(7)
    for count in counts:
        case.call_opensearch("PUT", f"{case.identifier}/_settings", {setting: count})
        sleep_seconds(4)
    store.wait_for_green()
    for node in ("first", "second"):
        if title not in str(case.call_opensearch("GET", f"{case.identifier}/_search?q=id:7&preference=_only_nodes:{node}")):
            raise RuntimeError(f"expected an intact document 7 on node {node}")
    case.assert_caught_up(after_repair=True)


def count_cached_pages(path):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY) as mapping:
        flags = ctypes.create_string_buffer(-(-len(mapping) // mmap.PAGESIZE))
        if ctypes.CDLL(None).mincore(ctypes.byref(ctypes.c_char.from_buffer(mapping)), ctypes.c_size_t(len(mapping)), flags):
            raise RuntimeError(f"mincore failed for {path}")
        return sum(flag & 1 for flag in flags.raw)


@register_case(control={"read_page_count": 0}, scrub_triggers_readahead_previous={"runs_previous": True})
def check_scrub_triggers_readahead(case, read_page_count=128, runs_previous=False):
    """scrubs-5: an application reads 512 KiB of a cold SST file. The scrub must not load the rest."""
    if runs_previous:
        select_previous_release(case)
    writer = RocksDbWriter(case)
    writer.open_store()
    writer.replicate_documents(build_rows(1, 100))
    for batch in range(50):
        writer.run_command("write_batch", operations=[["put", f"other/{batch}/{index}", random.randbytes(5000).hex()] for index in range(100)])
    writer.run_command("flush_family")
    writer.start_audit()
    case.assert_baseline()
    [path] = writer.path.glob("*.sst")
    with open(path, "rb", buffering=0) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        for _ in range(read_page_count):
            file.read(mmap.PAGESIZE)
    cached_counts, page_count = [], path.stat().st_size // mmap.PAGESIZE
    for _ in range(6):
        cached_counts.append(count_cached_pages(path))
        sleep_seconds(10)
    case.observations.append(f"of {page_count} pages, {cached_counts} are cached at intervals of 10 s")
    if max(cached_counts) > page_count / 2:
        raise VerdictError("expected the scrub to leave the cold file out of the page cache")


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
