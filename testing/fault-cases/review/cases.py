#!/usr/bin/env python3
"""Regressions against 73584b5f, whose unpacked release is in PREVIOUS_RELEASE_DIRECTORY. Run from the project's root."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from node_harness import main, register_case
from store_harness import PROJECT_DIRECTORY, VerdictError, wait_until

NODE_NAMES = ("monitor", "source-0", "agent")


def audit_with_versions(case, previous_nodes, **options):
    """Runs the nodes in `previous_nodes` from the previous release, and the others from this checkout."""
    case.source_agents, case.initial_nodes = ["source-0"], []
    case.audit_subscriber(**options)
    for name in NODE_NAMES:
        directory = Path(os.environ["PREVIOUS_RELEASE_DIRECTORY"], "bin") if name in previous_nodes else PROJECT_DIRECTORY
        case.nodes[name] = case.start_process(name, directory / "catchup", "monitor" if name == "monitor" else "agent",
                                              "--node", name, "--config", "catchup.yaml", env=case.build_environment())
    wait_until("catchup responds", lambda: case.assert_nodes_alive() or case.query_api("status"))


def assert_initial_verdict(case):
    case.assert_within(15, "for an intact copy", "CAUGHT_UP")


@register_case(control={"previous_nodes": NODE_NAMES})
def check_explain_during_upgrade(case, previous_nodes=NODE_NAMES[1:]):
    """explain reports a lost row by its upper-case UUID while only the monitor is upgraded."""
    key = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
    case.create_databases("CREATE TABLE items (id uuid PRIMARY KEY, title text)")
    case.source.execute_sql(f"INSERT INTO items VALUES ('{key}', 'title'), (gen_random_uuid(), 'title')")
    audit_with_versions(case, previous_nodes)
    assert_initial_verdict(case)
    case.copy.execute_sql(f"DELETE FROM items WHERE id = '{key}'")
    case.assert_missing(key)
    answer = case.query_api(f"explain?key={key.upper()}")
    if answer["status"] != "MISSING":
        raise VerdictError(f"expected MISSING, got {answer}")


@register_case(control={"previous_nodes": NODE_NAMES})
def check_expression_sibling_number(case, previous_nodes=()):
    """An expression selects a number whose unselected sibling is equal as a double."""
    case.create_databases("CREATE TABLE items (id int PRIMARY KEY, meta jsonb, price numeric)")
    case.source.execute_sql("""INSERT INTO items VALUES (7, '{"price": 19.99, "raw": 19.989999999999998}', 19.99)""")
    audit_with_versions(case, previous_nodes, projection={"fields": {"price": {"type": "decimal", "expression": "doc.meta.price"}}})
    assert_initial_verdict(case)


@register_case(control={"previous_nodes": NODE_NAMES})
def check_expression_explicit_double(case, previous_nodes=()):
    """double(doc.amount) matches a copy whose applier converts the amount to a double."""
    case.create_databases("CREATE TABLE items (id int PRIMARY KEY, amount numeric, price numeric)")
    case.source.execute_sql("INSERT INTO items VALUES (7, 1 / 3.0, (1 / 3.0)::float8::text::numeric), (8, 0.5, 0.5)")
    audit_with_versions(case, previous_nodes, projection={"fields": {"price": {"type": "decimal", "expression": "double(doc.amount)"}}})
    assert_initial_verdict(case)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
