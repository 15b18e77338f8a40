cluster: shop
source:
  connector: kafka
  shards: 64
  options:
    bootstrap_servers: "kafka-0:9092,kafka-1:9092"
    topic: documents
    properties:
      security.protocol: SASL_SSL
      sasl.mechanism: PLAIN
      sasl.jaas.config: "${file:kafka-login.conf}"
      ssl.truststore.location: /etc/catchup/truststore.p12
      ssl.truststore.password: "${env:TRUSTSTORE_PASSWORD}"
views:
  source-0: {watermark: contiguous}
agents:
  - name: kafka-0
    address: "127.0.0.1:7430"
    source: true
    copies:
      - view: source-0
        connector: kafka-log
        health_url: "tcp://127.0.0.1:9092"
        options: {path: /var/lib/kafka/data, topic: documents, bootstrap_servers: "kafka-0:9092,kafka-1:9092"}
