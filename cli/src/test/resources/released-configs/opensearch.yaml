cluster: shop
source:
  connector: kafka
  shards: 1
  options:
    bootstrap_servers: "kafka-0:9092,kafka-1:9092"
    topic: documents
    properties: {security.protocol: SSL}
views:
  search: {watermark: contiguous, max_lag: 10s}
copies:
  - view: search
    connector: opensearch
    options: {url: "https://search:9200", user: catchup, password: "${env:SEARCH_PASSWORD}", index: orders}
    watermark_source:
      connector: kafka
      options: {bootstrap_servers: "kafka-0:9092", topic: shop.public.orders, group: search-sink}
