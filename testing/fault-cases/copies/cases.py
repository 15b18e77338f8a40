#!/usr/bin/env python3
"""Cases for OpenSearch and PostgreSQL copies without faults; see FINDS.md. Run from the project's root: cases.py CASE... | all | controls | list."""
import contextlib
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "kafka"))
from kafka_harness import build_rows, main, register_case  # Also extends sys.path.
from store_harness import VERDICT_TIMEOUT_SECONDS, build_insert

LIMITED_KEYWORD = {"type": "keyword", "ignore_above": 5}


@register_case(control={"tenant": "a"})
def check_filtered_alias(case, tenant="b"):
    """copies-1: the sink skips a record after a write that the alias's filter excludes."""
    case.create_topic()
    case.create_index("_1", aliases={case.identifier: {"filter": {"term": {"tenant": "a"}}}})
    case.replicate_documents(build_rows(1, 20, tenant="a"))
    case.audit_topic(case.build_index_config(), projection={"filter": "doc.tenant == 'a'"})
    case.assert_baseline()
    case.replicate_documents(build_rows(21, 21, tenant=tenant))
    case.replicate_documents(build_rows(22, 22, tenant="a"), {})
    case.assert_missing(22)


@register_case(control={"last_id": 22})
def check_rejected_last_write(case, last_id=21):
    """copies-2: OpenSearch rejects the last document of a bulk request for a term of 40,000 bytes, and the sink commits."""
    case.audit_index(build_rows(1, 20), index={"mappings": {"properties": {"title": {"type": "keyword"}}}})
    case.assert_baseline()
    documents = build_rows(21, last_id) | build_rows(21, 21, "x" * 40_000)
    case.produce_records(documents)
    with contextlib.suppress(RuntimeError):
        case.index_documents(documents)
    case.commit_offsets()
    case.assert_missing(21)


@register_case(control={"durability": "request"})
def check_async_translog(case, durability="async"):
    """copies-2: the sink skips a record in an index that syncs its translog every 3 minutes."""
    case.audit_index(build_rows(1, 20), index={"settings": {"translog.durability": durability, "translog.sync_interval": "180s"}})
    case.assert_baseline()
    case.replicate_documents(build_rows(21, 23), build_rows(22, 23))
    case.assert_missing(21)


@register_case(control={"copy_type": "timestamptz"}, interval_as_text={"source_type": "interval", "value": "'1 day'"},
               integer_array_as_text_array={"source_type": "int[]", "copy_type": "text[]", "value": "'{1,2}'"})
def check_timestamp_as_text(case, source_type="timestamptz", copy_type="text", value="now()"):
    """copies-3: a subscriber has a nullable column in `copy_type`, and one row gets a value."""
    table = "CREATE TABLE items (id int PRIMARY KEY, value {})"
    case.create_databases(table.format(source_type) + "; ALTER DATABASE postgres SET timezone = 'Europe/Berlin'", table.format(copy_type))
    case.source.execute_sql(build_insert(1, 10, "NULL"))
    case.audit_subscriber()
    case.assert_within(VERDICT_TIMEOUT_SECONDS, "CAUGHT_UP or a refusal", is_expected=lambda verdict: (
        verdict["status"] == "CAUGHT_UP" or verdict["reason"] == "configuration_mismatch"))
    case.source.execute_sql(f"UPDATE items SET value = {value} WHERE id = 3")
    case.wait_for_equal_rows(f"id, value::{source_type}")
    case.assert_status_absent("MISSING", 15)


@register_case(control={"column_type": "text"}, json_padded_string={"column_type": "char(5)", "value": "ab"},
               json_number_as_text={"column_type": "text", "value": 5})
def check_json_timestamp(case, column_type="timestamptz", value="2027-01-07T09:14:03Z"):
    """copies-4: a table copies a json topic, and one record gets `value` for a nullable column of `column_type`."""
    case.create_topic()
    case.create_sink(f"CREATE TABLE items (id int PRIMARY KEY, title text, value {column_type})")
    case.replicate_rows(build_rows(1, 10, value=None))
    case.audit_sink(watermark="contiguous")
    case.assert_within(VERDICT_TIMEOUT_SECONDS, "CAUGHT_UP or a refusal", is_expected=lambda verdict: (
        verdict["status"] == "CAUGHT_UP" or verdict["reason"] == "configuration_mismatch"))
    case.replicate_rows(build_rows(3, 3, value=value))
    case.assert_status_absent("MISSING", 15)


@register_case(control={"default": "NULL"})
def check_default_of_omitted_member(case, default="0"):
    """copies-5: a record of a json topic is the first with a member whose column has a default."""
    case.create_topic()
    case.create_sink(f"CREATE TABLE items (id int PRIMARY KEY, title text, priority int DEFAULT {default})")
    case.produce_records(build_rows(1, 10))
    case.copy.execute_sql(build_insert(1, 10))
    case.commit_offsets()
    case.audit_sink(watermark="contiguous")
    case.assert_baseline()
    case.replicate_rows(build_rows(11, 11, priority=5))
    case.assert_status_absent("MISSING", 25)


@register_case(control={"field": {"type": "long", "ignore_malformed": True}},
               malformed_unsigned_element={"field": {"type": "unsigned_long", "ignore_malformed": True}, "value": [1, -1]},
               long_keyword_beside_null_value={"field": {**LIMITED_KEYWORD, "null_value": "none"}, "value": [None, "too long"]},
               long_keyword_beside_copy_to={"field": LIMITED_KEYWORD, "value": "too long", "copy_to": ["value"]})
def check_malformed_scaled_element(case, field=None, value=(1, "unknown"), copy_to=()):
    """copies-6: the index drops one value of a field that has another indexed value."""
    field = field or {"type": "scaled_float", "scaling_factor": 100, "ignore_malformed": True}
    case.audit_index(build_rows(1, 10), index={"mappings": {"properties": {"id": {"type": "long", "copy_to": copy_to}, "value": field}}})
    case.assert_baseline()
    case.replicate_documents(build_rows(11, 11, value=value))
    case.assert_missing(11)


@register_case(control={"options": {}})
def check_shard_field_of_source(case, options=(("shard_field", "shard"),)):
    """copies-7: shard_field names a member that the source's documents have too, and the view holds whole documents."""
    case.create_topic(2)
    case.create_index()
    for partition in range(2):
        documents = build_rows(10 * partition, 10 * partition + 9, shard=partition)
        case.produce_records(documents, partition)
        case.index_documents(documents)
    case.commit_offsets()
    case.audit_topic(case.build_index_config(**dict(options)))
    case.assert_baseline()


@register_case(control={"query_options": {}})
def check_named_alias_filter(case, query_options=(("_name", "tenant_filter"),)):
    """copies-8: the alias's filter is a named query, and a keyword field has values of two lengths."""
    case.create_topic()
    case.create_index("_1", mappings={"properties": {"tags": {"type": "keyword"}}},
                      aliases={case.identifier: {"filter": {"term": {"tenant": {"value": "a", **dict(query_options)}}}}})
    case.replicate_documents(build_rows(1, 20, tenant="a", tags=["a", "bb"]))
    case.audit_topic(case.build_index_config())
    case.assert_baseline()


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
