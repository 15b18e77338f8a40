"""Fields that get their terms from `copy_to`, and empty values of normalized fields."""
from harness.kafka import register_kafka_case
from steps.index_copies import require_equal

COPYING_FIELDS = {"title": {"type": "text", "copy_to": "all_text"}, "all_text": {"type": "text"}}


@register_kafka_case(control={"is_rewritten": True})
def check_added_copy_to(case, is_rewritten=False):
    """clients-r10-1: the mapping gains a copy_to, whose target lacks the terms of the earlier documents."""
    documents = {key: {"title": "oak desk"} for key in range(1, 21)}
    case.audit_index(documents, index={"mappings": {"properties": {"title": {"type": "text"}}}})
    case.assert_baseline()
    case.call_opensearch("PUT", f"{case.identifier}/_mapping", {"properties": COPYING_FIELDS})
    case.index_documents({key: document for key, document in documents.items() if key != 7 or is_rewritten})
    case.call_opensearch("POST", f"{case.identifier}/_refresh")
    response = case.call_opensearch("POST", f"{case.identifier}/_count", {"query": {"match": {"all_text": "oak"}}})
    require_equal("the hit count", response["count"], 19 + is_rewritten)
    case.assert_caught_up(after_repair=True) if is_rewritten else case.assert_missing(7)


@register_kafka_case(control={"path": "b"})
def check_empty_normalized_wildcard(case, path=""):
    """clients-r10-5: a wildcard field with a normalizer holds the empty string."""
    case.audit_index({key: {"path": path if key == 7 else "A"} for key in range(1, 21)},
                     index={"mappings": {"properties": {"path": {"type": "wildcard", "normalizer": "lowercase"}}}})
    case.assert_caught_up()
