"""`wait --head` behind a slow link to the brokers."""
import contextlib
import socket
import time

from harness.kafka import KafkaCluster, build_rows, register_kafka_case
from harness.stores import VerdictError

LOGIN_MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required"
SASL_BROKER_PROPERTIES = {
    "listener.security.protocol.map": "PLAINTEXT:SASL_PLAINTEXT,INTERNAL:PLAINTEXT,CONTROLLER:PLAINTEXT", "sasl.enabled.mechanisms": "PLAIN",
    "listener.name.plaintext.plain.sasl.jaas.config": f'{LOGIN_MODULE} user_catchup="unused";'}
SASL_CLIENT_PROPERTIES = {"security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
                          "sasl.jaas.config": f'{LOGIN_MODULE} username="catchup" password="unused";'}


def delay_requests(proxy, round_trip_seconds):
    """Delays each request of new connections. TCP's handshake is not delayed."""
    def copy_bytes(source, destination, is_response):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if is_response:
                    proxy.response_byte_count += len(data)
                else:
                    time.sleep(round_trip_seconds)
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)
        source.close()
    proxy.copy_bytes = copy_bytes


@register_kafka_case(control={"round_trip_seconds": 0.05})
def check_wait_behind_slow_link(case, round_trip_seconds=0.2):
    """topics-r10-2: the broker needs SASL and is 200 ms away, request.timeout.ms is 30 s, and the idle sink is CAUGHT_UP."""
    cluster = KafkaCluster(case, 1, has_client_proxies=True, **SASL_BROKER_PROPERTIES)
    delay_requests(cluster.client_proxies[1], round_trip_seconds)
    case.create_topic()
    case.create_sink()
    case.replicate_rows(build_rows(1, 100))
    url = case.start_http_server(lambda _: (200, 99))
    case.audit_sink({"properties": {**SASL_CLIENT_PROPERTIES, "request.timeout.ms": "30000"}}, {"connector": "http", "options": {"url": url}})
    case.assert_within(60, "at the start", "CAUGHT_UP", stable_seconds=3)
    result = case.run_cli("wait", "--head", "--timeout", "20s", "--url", case.api_url.removesuffix("/api/v1"))
    if result.returncode:
        raise VerdictError(f"expected exit code 0, got {result.returncode}: {result.stdout[-400:]}; {case.describe_positions()}")
