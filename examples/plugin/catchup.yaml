cluster: shop
source:
  connector: kafka
  options: {bootstrap_servers: "127.0.0.1:9092", topic: documents}
views:
  files: {}
copies:
  - view: files
    connector: json-files
    health_url: "tcp://127.0.0.1:8080"
    options: {path: records}
