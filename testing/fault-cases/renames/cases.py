#!/usr/bin/env python3
"""Changes columns between Debezium and its JDBC sink, and reproduces the bugs renames-N. Run from the project's root: cases.py CASE... | all | controls | list."""
import json
import re
import sys
from pathlib import Path

sys.dont_write_bytecode = True
HARNESS_DIRECTORY = Path(__file__).resolve().parents[1]
sys.path[1:1] = [str(HARNESS_DIRECTORY / name) for name in ("", "operator", "procedures", "postgresql")]
from node_harness import main, register_case
from procedure_harness import PREVIOUS_LAUNCHER
from store_harness import NO_SCHEMAS, TITLE_TABLE, build_insert, sleep_seconds, wait_until


def start_pipeline(case, schema=TITLE_TABLE, partition_count=1, properties=()):
    case.create_databases(schema)
    case.start_debezium(properties, partition_count)
    case.start_jdbc_sink()
    write_rows(case, build_insert(1, 100))


def write_rows(case, statements, columns="items"):
    case.source.execute_sql(statements)
    case.wait_for_equal_rows(columns)


def audit_fields(case, fields, is_previous=False, null_equals_absent=False, **source_options):
    if is_previous:
        case.initial_nodes = []
    declarations = {name: {"type": "string", **attributes} for name, attributes in fields.items()}
    view = {"projection": {"fields": declarations, "null_equals_absent": null_equals_absent}} if fields else {}
    case.audit_topic(case.copy.build_store_config(), {"format": "debezium", **source_options}, gap_timeout="10s", **view)
    if not case.nodes:
        case.nodes["run"] = case.start_process("run", PREVIOUS_LAUNCHER, "run", "--config", "catchup.yaml", env=case.build_environment())
        wait_until("catchup responds", lambda: case.query_api("status"))


def build_rename_field(old_name, new_name):
    return {new_name: {"expression": f"has(doc.{new_name}) ? doc.{new_name} : doc.{old_name}"}}


def find_stated_expression(text):
    match = re.search(r'expression:? "(has\(.*?)"', text)
    return match and match[1]


@register_case(renamed_null_control={"definition": "", "value": "NULL"},
               renamed_partitions_restart_control={"definition": "", "partition_count": 4, "restarts_node": True})
def check_renamed_default_control(case, definition="NOT NULL DEFAULT 'untitled'", value="'new'", partition_count=1, restarts_node=False):
    """With the manual's expression, an intact sink is CAUGHT_UP after the rename of a column that has a default."""
    start_pipeline(case, f"CREATE TABLE items (id int PRIMARY KEY, title text {definition})", partition_count)
    audit_fields(case, {"title": {}})
    case.assert_baseline()
    case.execute_on_both("ALTER TABLE items RENAME title TO heading")
    write_rows(case, build_insert(101, 101, value))
    audit_fields(case, build_rename_field("title", "heading"))
    case.assert_status_absent("MISSING", 20)
    case.assert_within(15, "with the expression", "CAUGHT_UP")
    if restarts_node:
        case.stop_nodes("run")
        write_rows(case, build_insert(102, 103))
        case.start_nodes("run")
    case.assert_intact()
    case.copy.execute_sql("UPDATE items SET heading = 'untitled' WHERE id IN (7, 101)")
    case.assert_missing(7, 101)


@register_case(control={"null_equals_absent": True}, added_field_previous={"is_previous": True}, added_field_rewritten_control={"last_key": 100})
def check_added_field(case, last_key=30, **options):
    """renames-1: after "Add a declared field" of docs/changes.md, rows that are NULL in both tables are not corrupt."""
    start_pipeline(case)
    audit_fields(case, {"title": {}}, **options)
    case.assert_baseline()
    case.execute_on_both("ALTER TABLE items ADD note text")
    write_rows(case, f"UPDATE items SET note = CASE WHEN id <= 30 THEN 'new' END WHERE id <= {last_key}")
    audit_fields(case, {"title": {}, "note": {}}, **options)
    case.assert_status_absent("MISSING", 15)
    case.assert_intact()


@register_case(control={"last_key": 100})
def check_rename_expression(case, last_key=30):
    """renames-5: with the manual's expression, an intact sink is CAUGHT_UP after the rename of a column that is newer than the topic."""
    start_pipeline(case)
    case.execute_on_both("ALTER TABLE items ADD note text")
    write_rows(case, f"UPDATE items SET note = 'first' WHERE id <= {last_key}")
    audit_fields(case, {"title": {}, "note": {}}, null_equals_absent=True)
    case.assert_baseline()
    case.execute_on_both("ALTER TABLE items RENAME note TO remark")
    write_rows(case, build_insert(101, 110, "'new', 'second'"))
    expression = find_stated_expression((HARNESS_DIRECTORY.parents[1] / "docs/changes.md").read_text())
    audit_fields(case, {"title": {}, "remark": {"expression": expression.replace("new", "remark").replace("old", "note")}}, null_equals_absent=True)
    case.assert_status_absent("MISSING", 15)
    case.assert_within(20, "with the expression", "CAUGHT_UP")


@register_case(control={"writes_all_partitions": True}, renamed_added_column_previous={"is_previous": True})
def check_renamed_added_column(case, writes_all_partitions=False, is_previous=False):
    """renames-2: a rename is recognized although one partition had no write between ADD COLUMN and RENAME COLUMN."""
    start_pipeline(case, partition_count=2)
    keys_by_partition = {partition: json.loads(key)["payload"]["id"] for partition, _, key, _ in case.read_records()}
    case.execute_on_both("ALTER TABLE items ADD note text")
    write_rows(case, f"UPDATE items SET note = 'first' WHERE id IN ({keys_by_partition[0]}, {keys_by_partition[int(writes_all_partitions)]})")
    audit_fields(case, {"title": {}, "note": {"optional": True}}, is_previous, null_equals_absent=True)
    case.assert_baseline()
    case.execute_on_both("ALTER TABLE items RENAME note TO remark")
    write_rows(case, build_insert(101, 120, "'new', 'second'"))
    audit_fields(case, {"title": {}, "remark": {"optional": True}}, null_equals_absent=True)
    case.assert_status_absent("MISSING", 25)
    case.observations.append(case.describe_verdicts())


@register_case(control={"writes_between": True}, replaced_optional_column_previous={"is_previous": True})
def check_replaced_optional_column(case, writes_between=False, is_previous=False):
    """renames-3: one migration drops a column and adds another, both optional fields; the sink, which keeps the first, is not MISSING."""
    start_pipeline(case, f"{TITLE_TABLE}; ALTER TABLE items ADD legacy text")
    write_rows(case, "UPDATE items SET legacy = 'old'")
    case.copy.execute_sql("ALTER TABLE items ADD note text")
    audit_fields(case, {"title": {}, "legacy": {"optional": True}, "note": {"optional": True}}, is_previous, null_equals_absent=True)
    case.assert_baseline()
    case.source.execute_sql("ALTER TABLE items DROP legacy")
    if writes_between:
        write_rows(case, build_insert(101, 101), "id, title")
    case.source.execute_sql("ALTER TABLE items ADD note text")
    write_rows(case, "UPDATE items SET note = 'new' WHERE id <= 10", "id, title, note")
    case.assert_status_absent("MISSING", 25)
    case.observations.append(case.describe_verdicts())


@register_case(control={"excludes_column": False}, renamed_whole_row_previous={"is_previous": True})
def check_renamed_whole_row(case, excludes_column=True, is_previous=False):
    """renames-4: after a rename in both tables, the remedy that a whole-row view states does not make the sink MISSING."""
    start_pipeline(case)
    audit_fields(case, {}, is_previous)
    case.assert_baseline()
    case.execute_on_both("ALTER TABLE items RENAME title TO heading")
    write_rows(case, build_insert(101, 110))
    case.assert_status_absent("MISSING", 8)
    case.observations.append(case.describe_verdicts())
    expression = find_stated_expression(case.query_api("status")["verdicts"][0].get("reason_detail") or "")
    if excludes_column and expression:
        audit_fields(case, {"heading": {"expression": expression}})
        case.assert_intact()
    elif excludes_column:
        audit_fields(case, {}, excluded_columns=["title"])
    case.assert_status_absent("MISSING", 25)
    case.observations.append(case.describe_verdicts())


@register_case(renamed_with_schemas_control={"properties": ()})
def check_renamed_without_schemas_control(case, properties=NO_SCHEMAS):
    """A rename is recognized in events without schemas."""
    case.create_databases(TITLE_TABLE)
    case.start_debezium(properties)
    case.execute_on_both(build_insert(1, 100))
    case.wait_for_records(100)
    case.commit_offsets()
    audit_fields(case, {"title": {}})
    case.assert_baseline()
    case.source.execute_sql("ALTER TABLE items RENAME title TO heading")
    case.source.execute_sql(build_insert(101, 110))
    case.wait_for_records(110)
    case.copy.execute_sql(build_insert(101, 110))
    case.commit_offsets()
    case.assert_status_absent("MISSING", 20)
    case.observations.append(case.describe_verdicts())


@register_case(control={"renames_column": False}, rewritten_rows_previous={"is_previous": True})
def check_rewritten_rows(case, renames_column=True, is_previous=False):
    """renames-6: a field with only the new name is CAUGHT_UP if every row was written after the rename."""
    start_pipeline(case, TITLE_TABLE.replace("title", "heading" if renames_column else "title"))
    if renames_column:
        case.execute_on_both("ALTER TABLE items RENAME heading TO title")
    write_rows(case, "UPDATE items SET title = 'new'")
    audit_fields(case, {"title": {}}, is_previous)
    case.assert_within(30, "at the start", "CAUGHT_UP")


@register_case()
def check_excluded_column_control(case):
    """After a drop and an add in one migration, excluded_columns restores the verdicts."""
    start_pipeline(case, f"{TITLE_TABLE}; ALTER TABLE items ADD legacy text", 3)
    case.execute_on_both("ALTER TABLE items DROP legacy, ADD note text")
    write_rows(case, "UPDATE items SET note = 'new' WHERE id <= 30")
    audit_fields(case, {"title": {}, "note": {}}, null_equals_absent=True)
    case.assert_status_absent("MISSING", 10)
    audit_fields(case, {"title": {}, "note": {}}, null_equals_absent=True, excluded_columns=["legacy"])
    case.assert_intact()
    case.copy.execute_sql("UPDATE items SET note = 'wrong' WHERE id IN (7, 77)")
    case.assert_missing(7, 77)


@register_case()
def check_whole_row_added_column_control(case):
    """A whole-row view follows ADD COLUMN with a default, with idle partitions and a restart."""
    start_pipeline(case, partition_count=4)
    audit_fields(case, {})
    case.assert_baseline()
    case.execute_on_both("ALTER TABLE items ADD note text DEFAULT 'none'")
    write_rows(case, build_insert(101, 101))
    case.assert_intact()
    case.stop_nodes("run")
    write_rows(case, build_insert(102, 120))
    case.start_nodes("run")
    case.assert_intact()
    case.copy.execute_sql("UPDATE items SET note = 'wrong' WHERE id IN (7, 110)")
    case.assert_missing(7, 110)


@register_case()
def check_unrelated_columns_control(case):
    """Added, dropped and renamed columns outside a view's fields do not change its verdicts, with idle partitions and a restart."""
    start_pipeline(case, f"{TITLE_TABLE}; ALTER TABLE items ADD legacy text, ADD spare text", 4)
    audit_fields(case, {"title": {}})
    case.assert_baseline()
    for key, change in enumerate(("DROP legacy", "ADD note text", "RENAME spare TO reserve"), 101):
        case.execute_on_both(f"ALTER TABLE items {change}")
        write_rows(case, build_insert(key, key))
    write_rows(case, "UPDATE items SET note = 'new' WHERE id <= 30")
    audit_fields(case, {"title": {}, "note": {}}, null_equals_absent=True)
    sleep_seconds(5)
    case.assert_intact()
    case.stop_nodes("run")
    case.start_nodes("run")
    case.assert_intact()
    case.copy.execute_sql("UPDATE items SET note = 'wrong' WHERE id IN (7, 77)")
    case.assert_missing(7, 77)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
