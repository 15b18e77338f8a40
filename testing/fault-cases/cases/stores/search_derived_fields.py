"""Multi-fields of a `copy_to` target, and `wildcard` fields whose normalizer removes characters."""
from harness.kafka import register_kafka_case
from steps.index_copies import require_equal

ANALYSIS = {"char_filter": {"strip": {"type": "pattern_replace", "pattern": "[^A-Za-z0-9]", "replacement": ""}},
            "normalizer": {"alphanumeric": {"type": "custom", "char_filter": ["strip"], "filter": ["lowercase"]}}}
CODE_FIELD = {"type": "wildcard", "normalizer": "alphanumeric"}
TITLE_FIELD = {"type": "text", "copy_to": "all_text"}


def audit_and_add_fields(case, mappings, added_fields, query, is_rewritten, options=()):
    """Adds `added_fields` to the mapping, and indexes 2,000 documents again. Unless `is_rewritten`, `query` then misses key 777."""
    documents = {key: {"title": "oak desk"} for key in range(1, 2001)}
    case.audit_index(documents, options=options, index={"mappings": mappings})
    case.assert_baseline()
    case.call_opensearch("PUT", f"{case.identifier}/_mapping", {"properties": added_fields})
    case.index_documents({key: document for key, document in documents.items() if key != 777 or is_rewritten})
    case.call_opensearch("POST", f"{case.identifier}/_refresh")
    require_equal("the hit count", case.call_opensearch("POST", f"{case.identifier}/_count", {"query": query})["count"], 1999 + is_rewritten)
    case.assert_caught_up(after_repair=True) if is_rewritten else case.assert_missing(777)


@register_kafka_case(control={"is_rewritten": True})
def check_multi_field_of_copy_target(case, is_rewritten=False):
    """limits-r10-2: a target of copy_to gains a multi-field, which lacks the terms of an earlier document."""
    audit_and_add_fields(case, {"properties": {"title": TITLE_FIELD, "all_text": {"type": "text"}}},
                         {"all_text": {"type": "text", "fields": {"english": {"type": "text", "analyzer": "english"}}}},
                         {"match": {"all_text.english": "oak"}}, is_rewritten)


@register_kafka_case(control={"has_data_path": False})
def check_late_mapped_copy_target(case, has_data_path=True):
    """limits-r10-4: the unmapped target of a copy_to gets a mapping, in an index whose copy has data_path."""
    audit_and_add_fields(case, {"dynamic": False, "properties": {"title": TITLE_FIELD}}, {"all_text": {"type": "text"}},
                         {"match": {"all_text": "oak"}}, False,
                         {"data_path": str(case.servers.directory / "opensearch/data")} if has_data_path else {})


@register_kafka_case(control={"codes": ("a-b", "N/A")}, stripped_wildcard_field={"is_target": False})
def check_stripped_wildcard_target(case, codes=("-", "a*b"), is_target=True):
    """limits-r10-3: the normalizer of a wildcard field removes a whole value, or a character that is special in a pattern."""
    properties = {"code": {"type": "keyword", "copy_to": "all_codes"}, "all_codes": CODE_FIELD} if is_target else {"code": CODE_FIELD}
    case.audit_index({key: {"code": code} for key, code in enumerate([*codes, *["A-1"] * 18], 1)},
                     index={"settings": {"analysis": ANALYSIS}, "mappings": {"properties": properties}})
    case.assert_caught_up()
