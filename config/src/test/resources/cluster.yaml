cluster: ledgerfield
audit: {round_interval: 500ms, history_max_size: 1.5GiB}
monitors:
  - name: monitor-0
    http_address: 127.0.0.1:7420
    http_listen_address: 127.0.0.2:8420
    raft_address: "[::1]:7421"
source:
  connector: log
  shards: 1000
  options:
    topic: documents
views:
  replica:
    watermark: contiguous
    max_lag: 2s
  listing:
    shards: 0-799
    projection:
      filter: "doc.state != 'archived'"
      fields:
        title: string
        updated_at: {type: timestamp, precision: millis}
agents:
  - {name: source-0, address: "127.0.0.1:7430", source: true}
  - name: copy-0
    address: 127.0.0.1:7440
    data_directory: /var/lib/copy-0
    copies:
      - view: listing
        shards: "0-499,700"
        connector: files
        health_url: http://127.0.0.1:8000/health
        options:
          path: stores/listing
      - view: replica
        connector: files
        health_url: http://127.0.0.1:8001/health
        options: {path: stores/replica}
