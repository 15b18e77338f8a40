#!/usr/bin/env python3
"""Tests the fixes of renames-N, and reproduces the bugs schemas-N. Run from the project's root: cases.py CASE... | all | controls | list."""
import sys
from pathlib import Path

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path[1:1] = [str(HARNESS_DIRECTORY / name) for name in ("", "operator", "procedures", "postgresql")]
from node_harness import main, register_case
from renames.cases import audit_fields, start_pipeline, write_rows


@register_case(control={"default": "'none'"}, computed_default_previous={"is_previous": True}, computed_default_repeat={"default": "md5(random()::text)"})
def check_computed_default(case, default="current_user", is_previous=False):
    """A sink that has NULL where the source's ADD COLUMN computed a default is not CAUGHT_UP."""
    start_pipeline(case)
    case.copy.execute_sql("ALTER TABLE items ADD note text")
    case.source.execute_sql(f"ALTER TABLE items ADD note text NOT NULL DEFAULT {default}")
    write_rows(case, "UPDATE items SET title = 'new' WHERE id <= 30", "id, title")
    audit_fields(case, {"title": {}, "note": {}}, is_previous)
    case.assert_status_absent("CAUGHT_UP", 25)
    case.observations.append(case.describe_verdicts())


@register_case(control={"has_default": True}, rewritten_default_previous={"is_previous": True}, rewritten_default_repeat={})
def check_rewritten_default(case, has_default=False, is_previous=False):
    """An intact sink without the source's default is CAUGHT_UP once every row has been written again."""
    start_pipeline(case)
    case.copy.execute_sql("ALTER TABLE items ADD note text" + "; ALTER TABLE items ALTER note SET DEFAULT 'none'" * has_default)
    write_rows(case, "ALTER TABLE items ADD note text DEFAULT 'none'; UPDATE items SET title = 'new'")
    audit_fields(case, {"title": {}, "note": {}}, is_previous)
    case.assert_within(25, "at the start", "CAUGHT_UP")


@register_case(dropped_default_previous={"is_previous": True}, dropped_default_repeat={})
def check_dropped_default(case, is_previous=False):
    """A sink that has NULL where the source added a column with a default, and dropped the default, is not CAUGHT_UP."""
    start_pipeline(case)
    case.copy.execute_sql("ALTER TABLE items ADD note text")
    case.source.execute_sql("ALTER TABLE items ADD note text NOT NULL DEFAULT 'none'; ALTER TABLE items ALTER note DROP DEFAULT")
    write_rows(case, "UPDATE items SET title = 'new' WHERE id <= 30", "id, title")
    audit_fields(case, {"title": {}, "note": {}}, is_previous)
    case.assert_status_absent("CAUGHT_UP", 20)
    case.observations.append(case.describe_verdicts())


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
