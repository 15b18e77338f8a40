cluster: shop
source:
  connector: kafka
  shards: 64
  options:
    bootstrap_servers: "kafka-0:9092,kafka-1:9092"
    topic: documents
    properties: {security.protocol: SSL}
views:
  listing:
    projection: {fields: {folder: string}}
  permissions:
    projection:
      filter: "doc.state != 'archived'"
      rows: acl
      fields:
        principal: {type: string, from: row.principal}
        updated_at: {type: timestamp, precision: millis, epoch_unit: millis}
  search:
    projection:
      fields: {owner: string, created_at: timestamp}
      ttl: {field: created_at, duration: 30d, clock_tolerance: 5s}
copies:
  - view: listing
    connector: rocksdb
    health_url: http://127.0.0.1:8000/health
    options:
      path: /data/listing
      key_layout: "d/{shard}/{folder}/{key}"
      watermark_key: "w/{shard}"
  - view: search
    connector: lucene
    health_url: http://127.0.0.1:8000/health   # required: files stay readable when the server is dead
    options: {path: /data/search, shard_field: shard, position_field: position, watermark_key: "watermark.{shard}"}
