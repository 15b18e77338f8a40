databases:
  - {name: east, shards: 0-3, url: "${env:EAST_URL}"}
  - {name: west, shards: 4-7, url: "${env:WEST_URL}"}
