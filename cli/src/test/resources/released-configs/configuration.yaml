cluster: ledgerfield
source:
  connector: kafka
  shards: 8
  options: {bootstrap_servers: "127.0.0.1:9092", topic: documents}
views:
  replica: {watermark: contiguous}
  search:
    projection:
      filter: "doc.state != 'archived'"
      fields: {title: text, owner: string}
agents:
  - {name: source-0, address: "127.0.0.1:7430", source: true}
  - name: copy-0
    address: 127.0.0.1:7440
    copies:
      - view: replica
        connector: rocksdb
        health_url: http://127.0.0.1:8000/health
        options: {path: /data/replica, key_layout: "d/{shard}/{key}", watermark_key: "w/{shard}"}
      - view: search
        connector: lucene
        health_url: http://127.0.0.1:8001/health
        options:
          path: /data/search
          shard_field: shard
          position_field: position
          watermark_key: "watermark.{shard}"
monitors:
  - {name: monitor-0, http_address: "127.0.0.1:7420", raft_address: "127.0.0.1:7421"}
  - {name: monitor-1, http_address: "127.0.0.1:7422", raft_address: "127.0.0.1:7423"}
  - {name: monitor-2, http_address: "127.0.0.1:7424", raft_address: "127.0.0.1:7425"}
