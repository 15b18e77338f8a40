openapi: 3.1.0
info:
  title: catchup
  version: '1'
  description: >-
    The HTTP API of a monitor. docs/api.md explains what the answers mean.
    A response may gain properties within a version.
  license: {name: Apache 2.0, identifier: Apache-2.0}
servers:
  - url: /
# A cluster without a security section listens on loopback only, and needs no token.
security:
  - token: []
  - {}

paths:
  /api/v1/status:
    get:
      operationId: listVerdicts
      summary: Verdicts, with counts by status
      parameters:
        - $ref: '#/components/parameters/View'
        - $ref: '#/components/parameters/Table'
        - $ref: '#/components/parameters/TableHex'
        - $ref: '#/components/parameters/Shard'
        - {name: host, in: query, schema: {type: string}}
        - {$ref: '#/components/parameters/Incident'}
        - {name: status, in: query, schema: {$ref: '#/components/schemas/Status'}}
        - {name: reason, in: query, schema: {type: string}}
        - {name: has_findings, in: query, schema: {type: boolean, default: false}}
        - {name: order, in: query, schema: {type: string, enum: [lag, status]}}
        - $ref: '#/components/parameters/Offset'
        - $ref: '#/components/parameters/Limit'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/VerdictList'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/status/{view}/{shard}:
    get:
      operationId: getVerdict
      summary: The verdict of one view-shard
      parameters:
        - $ref: '#/components/parameters/PathView'
        - $ref: '#/components/parameters/PathShard'
        - $ref: '#/components/parameters/Table'
        - $ref: '#/components/parameters/TableHex'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Verdict'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/status/{view}/{shard}/lag:
    get:
      operationId: getLagHistory
      summary: The lag of one view-shard over the last five minutes
      parameters:
        - $ref: '#/components/parameters/PathView'
        - $ref: '#/components/parameters/PathShard'
        - $ref: '#/components/parameters/Table'
        - $ref: '#/components/parameters/TableHex'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/LagHistory'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/heat-map:
    get:
      operationId: getHeatMap
      summary: Every status, in a compact form
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/HeatMap'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/incidents:
    get:
      operationId: listIncidents
      summary: Findings, outages and lag, grouped by view, host and onset
      parameters:
        - $ref: '#/components/parameters/View'
        - $ref: '#/components/parameters/Table'
        - $ref: '#/components/parameters/TableHex'
        - $ref: '#/components/parameters/Shard'
        - {name: host, in: query, schema: {type: string}}
        - {name: status, in: query, schema: {$ref: '#/components/schemas/Status'}}
        - $ref: '#/components/parameters/Since'
        - $ref: '#/components/parameters/Offset'
        - $ref: '#/components/parameters/Limit'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/IncidentList'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/findings:
    get:
      operationId: listFindings
      summary: Confirmed wrong or absent records
      parameters:
        - $ref: '#/components/parameters/View'
        - $ref: '#/components/parameters/Table'
        - $ref: '#/components/parameters/TableHex'
        - $ref: '#/components/parameters/Shard'
        - {name: state, in: query, schema: {type: string, enum: [open, closed, all]}, description: 'By default all with since, and otherwise open'}
        - $ref: '#/components/parameters/Since'
        - {name: host, in: query, schema: {type: string}}
        - {$ref: '#/components/parameters/Incident'}
        - {name: order, in: query, schema: {type: string, enum: [shard, size], default: shard}}
        - $ref: '#/components/parameters/Offset'
        - {name: partial, in: query, schema: {type: boolean, default: false}}
        - $ref: '#/components/parameters/Limit'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/FindingList'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/findings/export:
    get:
      operationId: exportKeys
      summary: Every key of the selected open findings
      parameters:
        - {name: id, in: query, schema: {type: string}}
        - $ref: '#/components/parameters/View'
        - $ref: '#/components/parameters/Table'
        - $ref: '#/components/parameters/TableHex'
        - $ref: '#/components/parameters/Shard'
        - name: overdue
          in: query
          description: Exports the overdue and the undecidable keys instead
          schema: {type: boolean, default: false}
        - {name: format, in: query, schema: {type: string, enum: [jsonl, csv], default: jsonl}}
      responses:
        '200':
          description: OK
          content:
            # Each line is a FindingKey, except the last, which is an ExportSummary.
            application/x-ndjson: {schema: {type: string}}
            text/csv: {schema: {type: string}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/findings/{id}:
    get:
      operationId: getFinding
      summary: One finding, with its first 20 keys
      parameters:
        - {name: skip_keys, in: query, schema: {type: boolean, default: false}}
        - $ref: '#/components/parameters/FindingId'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/FindingDetail'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/findings/{id}/ack:
    post:
      operationId: acknowledgeFinding
      summary: Records a note on an open finding
      parameters:
        - $ref: '#/components/parameters/FindingId'
        - {name: Idempotency-Key, in: header, schema: {type: string}, description: Requests with the same key and body add one note}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/AcknowledgeRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/FindingEntry'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/findings/{id}/recheck:
    post:
      operationId: recheckFinding
      summary: Scrubs and audits the store of a finding now
      parameters:
        - $ref: '#/components/parameters/FindingId'
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/RecheckRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/RecheckResult'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/explain:
    get:
      operationId: explainRecord
      summary: One record in every view; give key, key_hex, or shard and position
      parameters:
        - {name: key, in: query, schema: {type: string}}
        - {name: key_hex, in: query, schema: {type: string}}
        - {name: skip_fields, in: query, schema: {type: boolean, default: false}}
        - $ref: '#/components/parameters/Table'
        - $ref: '#/components/parameters/TableHex'
        - $ref: '#/components/parameters/Shard'
        - {name: position, in: query, schema: {type: integer, format: int64, minimum: 0}}
        - $ref: '#/components/parameters/View'
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Explanation'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: explainRecordFromBody
      summary: The same, for a key that is long or has control characters; needs only the role read
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ExplainRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Explanation'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/wait:
    get:
      operationId: waitForPosition
      summary: Returns once a position is verified, or at the timeout
      parameters:
        - {name: view, in: query, required: true, schema: {type: string}}
        - $ref: '#/components/parameters/Table'
        - $ref: '#/components/parameters/TableHex'
        - {name: shard, in: query, required: true, schema: {type: integer, minimum: 0}}
        - {name: position, in: query, required: true, schema: {type: integer, format: int64, minimum: 0}}
        - {name: timeout_seconds, in: query, schema: {type: number, minimum: 0, maximum: 300, default: 30}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/WaitResult'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/wait/head:
    get:
      operationId: waitForHeads
      summary: Returns once each selected view-shard is verified through a head from after the request, or at the timeout
      parameters:
        - $ref: '#/components/parameters/View'
        - $ref: '#/components/parameters/Table'
        - $ref: '#/components/parameters/TableHex'
        - $ref: '#/components/parameters/Shard'
        - {name: wait_id, in: query, schema: {type: string}, description: 'From the previous response, to keep its heads. Valid once, for 30 s, on that monitor; otherwise new heads are read'}
        - {name: timeout_seconds, in: query, schema: {type: number, minimum: 0, maximum: 300, default: 30}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/HeadWaitResult'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/throttles:
    get:
      operationId: listThrottles
      summary: The throttles in force
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ThrottleList'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      operationId: setThrottle
      summary: Pauses, slows or resumes auditing
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: '#/components/schemas/ThrottleRequest'}}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/ThrottleList'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/cluster:
    get:
      operationId: getCluster
      summary: The monitors, as this one knows them
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Cluster'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/nodes:
    get:
      operationId: listNodes
      summary: The health of every monitor and agent, as this monitor knows it
      parameters:
        - {name: stores, in: query, schema: {type: boolean, default: false}}
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/NodeList'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/backup:
    get:
      operationId: getBackup
      summary: Everything that was committed before the request
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Backup'}}}
        default: {$ref: '#/components/responses/Error'}

  /api/v1/openapi.yaml:
    get:
      operationId: getOpenApiDocument
      summary: This document
      responses:
        '200':
          description: OK
          content:
            application/yaml: {schema: {type: string}}
        default: {$ref: '#/components/responses/Error'}

  /metrics:
    get:
      operationId: getMetrics
      summary: Metrics in Prometheus's text format
      responses:
        '200':
          description: OK
          content:
            text/plain: {schema: {type: string}}
        default: {$ref: '#/components/responses/Error'}

  /healthz:
    get:
      operationId: getHealth
      summary: Succeeds while the process runs
      security: []
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        default: {$ref: '#/components/responses/Error'}

  /readyz:
    get:
      operationId: getReadiness
      summary: Succeeds if the monitor can show that its findings are current
      security: []
      responses:
        '200':
          description: OK
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        default: {$ref: '#/components/responses/Error'}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: A POST or a backup needs the role operate}

  parameters:
    View: {name: view, in: query, schema: {type: string}}
    Table: {name: table, in: query, schema: {type: string}, example: sales.orders, description: 'A named table or topic. A request for one view-shard needs it if the view has several'}
    TableHex: {name: table_hex, in: query, schema: {type: string}, description: 'Replaces table for a name with a control character: its UTF-8 bytes in hexadecimal'}
    Shard: {name: shard, in: query, schema: {type: integer, minimum: 0}}
    Incident: {name: incident, in: query, schema: {type: string}, example: f-41, description: 'Only the incident that has this open finding, or the outage or lag of this VIEW/SHARD or VIEW/TABLE/SHARD'}
    Since: {name: since, in: query, schema: {type: string}, example: 12h, description: 'A duration before now, or an RFC 3339 time. Lists what is ongoing, and what has ended since then'}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 0}}
    Offset: {name: offset, in: query, schema: {type: integer, minimum: 0}}
    PathView: {name: view, in: path, required: true, schema: {type: string}}
    PathShard: {name: shard, in: path, required: true, schema: {type: integer, minimum: 0}}
    FindingId: {name: id, in: path, required: true, schema: {type: string}, example: f-41}

  responses:
    Error:
      description: >-
        400: a malformed request. 401: no valid token. 403: the token lacks the role.
        404: nothing matches. 409: the finding is closed, or has 100 notes.
        413, 415: the body is too large, or not JSON.
        429: the rate limit is exceeded. 503: no quorum, findings may be unlisted, or too many concurrent requests.
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}

  schemas:
    Status: {type: string, enum: [CAUGHT_UP, LAGGING, MISSING, UNKNOWN]}
    Reason:
      description: Why the status is UNKNOWN; null for any other status
      type: [string, 'null']
      enum: [no_quorum, never_reported, copy_agent_unreachable, copy_unreachable,
        copy_unreadable, source_agent_unreachable, source_unreachable,
        source_agent_behind, rebuilding, configuration_mismatch, protocol_mismatch,
        no_such_record, disk_full, paused,
        internal_error, evidence_expired, gap_unconfirmed, scrub_overdue, record_overdue,
        watermark_ahead_of_source, history_unavailable, undecodable_record, open_transaction, unverified,
        null]
    Kind: {type: string, enum: [absent, stale, corrupt, unexpected, duplicate, unmatched]}
    Position: {type: [integer, 'null'], format: int64, description: In the source log; null if unknown}
    Seconds: {type: [number, 'null'], minimum: 0, description: Null if unknown}
    Time: {type: [string, 'null'], format: date-time, description: 'In UTC, for display only'}
    HistoryStart: {type: [string, 'null'], format: date-time, description: 'What ended before this time may be unlisted; null if the history covers the request'}
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string}
        reason: {$ref: '#/components/schemas/Reason'}
    Health:
      type: object
      required: [status]
      properties:
        status: {type: string, enum: [up, ready]}
    ViewShard:
      type: object
      required: [view, table, shard]
      properties:
        view: {type: string}
        table: {type: [string, 'null'], description: Null unless the source selects tables or topics by name}
        shard: {type: integer}
    Range:
      description: The incorrect records within an inclusive range of positions
      type: object
      required: [kind, from_position, to_position, record_count]
      properties:
        kind: {$ref: '#/components/schemas/Kind'}
        from_position: {$ref: '#/components/schemas/Position'}
        to_position: {$ref: '#/components/schemas/Position'}
        record_count: {type: integer, format: int64}
        cause: {$ref: '#/components/schemas/Cause'}
    Cause:
      description: Only in a joined view. The write of a base table that the records do not reflect
      type: object
      required: [table, key, change]
      properties:
        table: {type: string}
        key: {type: string}
        change: {type: string, enum: [insert, update, delete, increment, decrement]}
    UnconfirmedGap:
      type: object
      allOf: [{$ref: '#/components/schemas/Range'}]
      required: [age_seconds, first_key]
      properties:
        first_key: {type: [string, 'null']}
        age_seconds: {$ref: '#/components/schemas/Seconds'}
    Finding:
      type: object
      allOf: [{$ref: '#/components/schemas/Range'}]
      required: [id, first_key, found_position, history_id, first_seen]
      properties:
        id: {type: string}
        first_key: {type: [string, 'null']}
        found_position: {$ref: '#/components/schemas/Position'}
        history_id: {type: string}
        first_seen: {$ref: '#/components/schemas/Time'}
    SourceHead:
      description: The head of the source log that a verdict was computed against
      type: object
      required: [history_id, position, time, agent]
      properties:
        history_id: {type: string}
        position: {$ref: '#/components/schemas/Position'}
        time: {$ref: '#/components/schemas/Time'}
        agent: {type: string}
    Verdict:
      type: object
      allOf: [{$ref: '#/components/schemas/ViewShard'}]
      required: [host, status, reason, throttle, source, age_seconds, watermark,
        verified_position, lag_seconds, lag_entries, storage_checked_at,
        storage_checked_age_seconds, findings, unconfirmed_gaps, overdue_records, undecidable_keys,
        applier_lag_seconds]
      properties:
        host: {type: [string, 'null']}
        status: {$ref: '#/components/schemas/Status'}
        reason: {$ref: '#/components/schemas/Reason'}
        evidence_current: {type: boolean, description: 'If false, the figures are the last known'}
        reason_detail: {type: string}
        reason_age_seconds: {$ref: '#/components/schemas/Seconds'}
        throttle: {oneOf: [{$ref: '#/components/schemas/Throttle'}, {type: 'null'}]}
        source: {oneOf: [{$ref: '#/components/schemas/SourceHead'}, {type: 'null'}]}
        age_seconds: {$ref: '#/components/schemas/Seconds'}
        watermark: {$ref: '#/components/schemas/Position'}
        verified_position: {$ref: '#/components/schemas/Position'}
        lag_seconds: {$ref: '#/components/schemas/Seconds'}
        lag_entries: {type: [integer, 'null'], format: int64}
        lag_trend: {type: number, description: The change of lag_seconds per second}
        catch_up_seconds: {$ref: '#/components/schemas/Seconds'}
        storage_checked_at: {$ref: '#/components/schemas/Time'}
        storage_checked_age_seconds: {$ref: '#/components/schemas/Seconds'}
        pages_checked: {type: boolean, description: Present where the check needs a privilege}
        indexes_checked: {type: boolean, description: Present where the check needs a privilege}
        unchecked_detail: {type: string}
        source_scrub_period_seconds: {$ref: '#/components/schemas/Seconds'}
        source_scrubbed_at: {$ref: '#/components/schemas/Time'}
        findings: {type: array, items: {$ref: '#/components/schemas/Finding'}}
        unconfirmed_gaps: {type: array, items: {$ref: '#/components/schemas/UnconfirmedGap'}}
        late_entries:
          type: object
          description: Present with an unconfirmed gap. The view's entries that arrived below the watermark before they became findings
          required: [count, max_seconds, period_seconds]
          properties:
            count: {type: integer, format: int64}
            max_seconds: {$ref: '#/components/schemas/Seconds'}
            period_seconds: {$ref: '#/components/schemas/Seconds'}
        overdue_records: {type: array, items: {$ref: '#/components/schemas/UnconfirmedGap'}}
        undecidable_keys: {type: array, items: {$ref: '#/components/schemas/UnconfirmedGap'}}
        applier_lag_seconds: {$ref: '#/components/schemas/Seconds'}
        scope_from_position: {$ref: '#/components/schemas/Position'}
    StatusCounts:
      type: object
      required: [CAUGHT_UP, LAGGING, MISSING, UNKNOWN]
      properties:
        CAUGHT_UP: {type: integer}
        LAGGING: {type: integer}
        MISSING: {type: integer}
        UNKNOWN: {type: integer}
    VerdictList:
      type: object
      required: [monitor, summary, views, throttles, verdicts]
      properties:
        monitor: {type: string}
        summary: {$ref: '#/components/schemas/StatusCounts'}
        views: {type: object, additionalProperties: {$ref: '#/components/schemas/StatusCounts'}}
        throttles: {type: array, items: {$ref: '#/components/schemas/Throttle'}}
        verdicts: {type: array, items: {$ref: '#/components/schemas/Verdict'}}
    LagHistory:
      description: Up to 60 samples of this monitor, oldest first; null where the evidence was not current
      type: object
      required: [interval_seconds, lag_seconds, applier_lag_seconds]
      properties:
        applier_lag_seconds: {type: array, items: {$ref: '#/components/schemas/Seconds'}}
        interval_seconds: {type: integer}
        lag_seconds: {type: array, items: {$ref: '#/components/schemas/Seconds'}}
    HeatMapView:
      description: statuses, shards, tables and hosts have one element for each view-shard
      type: object
      required: [name, statuses, shards, shards_with_findings, indexes_with_findings, tables, hosts]
      properties:
        name: {type: string}
        statuses: {type: string, pattern: '^[CLMU]*$', description: The first letter of each status}
        shards: {type: array, items: {type: integer}}
        shards_with_findings: {type: array, items: {type: integer}, description: Whatever their status is}
        indexes_with_findings: {type: array, items: {type: integer}, description: Indexes into this view's arrays}
        tables: {type: array, items: {type: integer}, description: Indexes into the heat map's tables}
        hosts: {type: array, items: {type: integer}, description: Indexes into HeatMap.hosts; an empty name is no owner}
    HeatMap:
      type: object
      required: [cluster, monitor, problem_node_count, hosts, tables, views]
      properties:
        problem_node_count: {type: integer}
        cluster: {type: string}
        monitor: {type: string}
        tables: {type: array, items: {type: string}, description: An empty name stands for the unnamed table}
        hosts: {type: array, items: {type: string}}
        views: {type: array, items: {$ref: '#/components/schemas/HeatMapView'}}
    Incident:
      type: object
      required: [status, reason, reason_detail, onset, ended_at, views, tables, hosts, view_shard_count,
        finding_count, record_count, first_view_shards]
      properties:
        status: {$ref: '#/components/schemas/Status'}
        reason: {$ref: '#/components/schemas/Reason'}
        reason_detail: {type: [string, 'null']}
        onset: {$ref: '#/components/schemas/Time'}
        ended_at: {$ref: '#/components/schemas/Time', description: Null while it lasts}
        views: {type: array, items: {type: string}}
        hosts: {type: array, items: {type: string}}
        tables: {type: array, items: {type: string}}
        view_shard_count: {type: integer}
        finding_count: {type: integer}
        first_finding_id: {type: [string, 'null']}
        record_count: {type: integer, format: int64}
        first_view_shards: {type: array, items: {$ref: '#/components/schemas/ViewShard'}}
    IncidentList:
      type: object
      required: [total_count, history_start, incidents]
      properties:
        total_count: {type: integer, description: Ignores limit}
        history_start: {$ref: '#/components/schemas/HistoryStart'}
        incidents: {type: array, items: {$ref: '#/components/schemas/Incident'}}
    Acknowledgement:
      type: object
      required: [note, time]
      properties:
        note: {type: string}
        time: {$ref: '#/components/schemas/Time'}
    Note:
      type: object
      required: [time, author, text]
      properties:
        time: {$ref: '#/components/schemas/Time'}
        author: {type: [string, 'null']}
        text: {type: string}
    FindingEntry:
      type: object
      allOf: [{$ref: '#/components/schemas/ViewShard'}, {$ref: '#/components/schemas/Finding'}]
      required: [state, resolution, closed_at, grew_at, growing, confirmed_by_timeout, acknowledgement, notes]
      properties:
        state: {type: string, enum: [open, closed]}
        resolution: {type: [string, 'null'], enum: [repaired, merged, unresolved, null]}
        resolution_detail: {type: [string, 'null'], description: 'Only for a single finding; names the successors of a merged one'}
        closed_at: {$ref: '#/components/schemas/Time'}
        grew_at: {$ref: '#/components/schemas/Time'}
        growing: {type: boolean, description: Whether record_count rose in the last 60 s}
        confirmed_by_timeout: {type: boolean, description: Whether only gap_timeout has told its records from entries in flight}
        acknowledgement: {oneOf: [{$ref: '#/components/schemas/Acknowledgement'}, {type: 'null'}]}
        notes: {type: array, items: {$ref: '#/components/schemas/Note'}}
    FindingList:
      type: object
      required: [total_count, problem, history_start, findings]
      properties:
        total_count: {type: integer, description: Ignores limit}
        problem: {type: [string, 'null'], description: Why the list may be incomplete; only with partial=true}
        history_start: {$ref: '#/components/schemas/HistoryStart'}
        findings: {type: array, items: {$ref: '#/components/schemas/FindingEntry'}}
    FindingKey:
      type: object
      allOf: [{$ref: '#/components/schemas/ViewShard'}]
      required: [key, key_hex, kind, expected_position, found_position, finding_id]
      properties:
        key: {type: [string, 'null']}
        key_hex: {type: [string, 'null']}
        stored_id: {type: string, description: The copy's own ID of a row without a key; only in an export}
        key_columns:
          description: Only in an export. The text of each column by name; null if the key has no columns
          type: [object, 'null']
          additionalProperties: {type: string}
        kind: {$ref: '#/components/schemas/Kind'}
        expected_position: {$ref: '#/components/schemas/Position'}
        found_position: {$ref: '#/components/schemas/Position'}
        finding_id: {type: [string, 'null']}
        cause: {$ref: '#/components/schemas/Cause'}
    FieldReport:
      description: Null if the stores were not read
      type: [object, 'null']
      required: [message, differing, declared, not_compared, expected_row_count, stored_row_count, problem]
      properties:
        message: {type: string}
        differing: {type: array, items: {$ref: '#/components/schemas/FieldDifference'}}
        declared: {type: array, items: {type: string}, description: Empty for a view of whole documents}
        not_compared: {type: array, items: {type: string}}
        expected_row_count: {type: [integer, 'null']}
        stored_row_count: {type: [integer, 'null']}
        problem: {type: [string, 'null']}
    FieldDifference:
      type: object
      required: [name, difference]
      properties:
        name: {type: string}
        difference: {type: string, enum: [value, absent, unexpected]}
    ComparedKey:
      type: object
      allOf: [{$ref: '#/components/schemas/FindingKey'}]
      required: [fields]
      properties:
        fields: {$ref: '#/components/schemas/FieldReport'}
    FindingDetail:
      type: object
      allOf: [{$ref: '#/components/schemas/FindingEntry'}]
      description: The three properties are absent with skip_keys=true
      properties:
        keys: {type: array, items: {$ref: '#/components/schemas/ComparedKey'}}
        keys_complete: {type: boolean}
        keys_problem: {type: [string, 'null']}
    ExportSummary:
      type: object
      required: [summary]
      properties:
        summary: {$ref: '#/components/schemas/ExportTotals'}
    ExportTotals:
      type: object
      required: [key_count, complete, problems]
      properties:
        key_count: {type: integer, format: int64}
        complete: {type: boolean}
        problems: {type: array, items: {type: string}}
    AcknowledgeRequest:
      type: object
      required: [note]
      properties:
        note: {type: string, maxLength: 1000}
        author: {type: string, maxLength: 100}
    RecheckRequest:
      description: A recheck overrides a slowdown, but not a pause
      type: object
      properties:
        timeout_seconds: {type: number, minimum: 0, maximum: 3600, default: 60}
    RecheckResult:
      type: object
      required: [outcome, message, finding, verdict]
      properties:
        outcome: {type: string, enum: [repaired, still_missing, unknown]}
        message: {type: string}
        finding: {$ref: '#/components/schemas/FindingEntry'}
        verdict: {oneOf: [{$ref: '#/components/schemas/Verdict'}, {type: 'null'}]}
    RecordState:
      type: string
      enum: [present, behind, skipped, stale, corrupt, left_over, duplicate, filtered_out,
        deleted, never_committed, superseded, unknown]
    ViewExplanation:
      type: object
      required: [view, host, status, state, message, confirmed, finding_id, expected_position,
        found_position, lag_seconds, age_seconds, reason, reason_age_seconds, fields]
      properties:
        view: {type: string}
        host: {type: [string, 'null']}
        status: {$ref: '#/components/schemas/Status'}
        state: {$ref: '#/components/schemas/RecordState'}
        message: {type: string}
        confirmed: {type: [boolean, 'null']}
        finding_id: {type: [string, 'null']}
        finding_state: {$ref: '#/components/schemas/RecordState', description: 'Only if state is unknown and a finding lists the key: the state at the last audit'}
        expected_position: {$ref: '#/components/schemas/Position'}
        found_position: {$ref: '#/components/schemas/Position'}
        lag_seconds: {$ref: '#/components/schemas/Seconds'}
        age_seconds: {$ref: '#/components/schemas/Seconds'}
        reason: {$ref: '#/components/schemas/Reason'}
        reason_age_seconds: {$ref: '#/components/schemas/Seconds'}
        cause: {$ref: '#/components/schemas/Cause'}
        fields: {$ref: '#/components/schemas/FieldReport'}
    RecordExplanation:
      type: object
      required: [key, table, shard, position, source_state, message, views]
      properties:
        key: {type: [string, 'null']}
        table: {type: [string, 'null']}
        shard: {type: [integer, 'null']}
        position: {$ref: '#/components/schemas/Position'}
        source_state: {type: string, enum: [live, deleted, never_committed, not_retained, unknown]}
        message: {type: string}
        views: {type: array, items: {$ref: '#/components/schemas/ViewExplanation'}}
    ExplainRequest:
      type: object
      properties:
        key: {type: string}
        key_hex: {type: string}
        skip_fields: {type: boolean}
        shard: {type: integer, minimum: 0}
        position: {type: integer, format: int64, minimum: 0}
        view: {type: string}
    Explanation:
      type: object
      required: [status, truncated, records]
      properties:
        status: {$ref: '#/components/schemas/Status'}
        truncated: {type: boolean}
        records: {type: array, items: {$ref: '#/components/schemas/RecordExplanation'}}
    HeadWaitResult:
      type: object
      required: [verified, wait_id, tables_listed, view_shard_count, pending_count, pending]
      properties:
        verified: {type: boolean}
        wait_id: {type: [string, 'null']}
        tables_listed: {type: boolean, description: False until the source's tables have been listed since the wait began}
        view_shard_count: {type: integer}
        pending_count: {type: integer}
        pending: {type: array, maxItems: 10, items: {$ref: '#/components/schemas/Verdict'}, description: The worst of those that are not verified}
    WaitResult:
      type: object
      required: [verified, position, verdict]
      properties:
        verified: {type: boolean}
        position: {type: integer, format: int64}
        verdict: {$ref: '#/components/schemas/Verdict'}
    Throttle:
      description: view is null for all views
      type: object
      required: [view, mode, round_interval_seconds, note, set_at, expires_at]
      properties:
        view: {type: [string, 'null']}
        mode: {type: string, enum: [paused, slowed]}
        round_interval_seconds: {$ref: '#/components/schemas/Seconds'}
        note: {type: string}
        set_at: {$ref: '#/components/schemas/Time'}
        expires_at: {$ref: '#/components/schemas/Time'}
    ThrottleList:
      type: object
      required: [throttles]
      properties:
        throttles: {type: array, items: {$ref: '#/components/schemas/Throttle'}}
    ThrottleRequest:
      description: >-
        round_interval_seconds is required with the mode slowed, and invalid with any other.
        Without view, a throttle applies to all views, and the mode off removes every throttle.
        Of two throttles on a view, the stricter applies. Agents resume after duration_seconds
        even without a monitor.
      type: object
      required: [mode]
      properties:
        mode: {type: string, enum: [paused, slowed, 'off']}
        view: {type: string}
        round_interval_seconds: {type: number, maximum: 3600}
        duration_seconds: {type: number, minimum: 0, maximum: 31536000}
        note: {type: string, maxLength: 1000}
    Monitor:
      type: object
      required: [name, http_address, raft_address]
      properties:
        name: {type: string}
        http_address: {type: string}
        raft_address: {type: string}
    Cluster:
      type: object
      required: [cluster, monitor, leader, members, monitors, views, hosts, token]
      properties:
        views: {type: array, items: {type: string}}
        hosts: {type: array, items: {type: string}, description: The copy agents}
        token:
          description: That of the request; null without a security section
          type: [object, 'null']
          required: [name, role]
          properties: {name: {type: string}, role: {type: string, enum: [read, operate]}}
        cluster: {type: string}
        monitor: {type: string}
        leader: {type: [string, 'null']}
        members: {type: array, items: {type: string}}
        monitors: {type: array, items: {$ref: '#/components/schemas/Monitor'}}
    NodeConfig:
      type: object
      required: [digest, loaded_at, rejection]
      properties:
        digest: {type: string, description: The first 8 digits of the SHA-256 of the file that is in use}
        loaded_at: {$ref: '#/components/schemas/Time'}
        rejection: {type: [string, 'null'], description: Why the present file is not in use}
    Node:
      description: Unless state is up, version, config and certificate_expires_at are the last known
      type: object
      required: [name, roles, address, state, response_age_seconds, first_release, version,
        uptime_seconds, certificate_expires_at, config, problems]
      properties:
        name: {type: string}
        roles: {type: array, items: {type: string, enum: [monitor, source_agent, copy_agent]}}
        address: {type: string}
        state: {type: string, enum: [up, down, unknown]}
        response_age_seconds: {$ref: '#/components/schemas/Seconds'}
        first_release: {type: boolean, deprecated: true, description: Always false}
        version: {type: [string, 'null']}
        uptime_seconds: {$ref: '#/components/schemas/Seconds'}
        certificate_expires_at: {$ref: '#/components/schemas/Time'}
        config: {oneOf: [{$ref: '#/components/schemas/NodeConfig'}, {type: 'null'}]}
        problems: {type: array, items: {type: string}}
        stores: {type: array, items: {$ref: '#/components/schemas/Store'}, description: Only with stores=true}
    Store:
      description: The stores of one view on a host, with the worst state of their view-shards
      type: object
      required: [view, state, view_shard_count, reason, reason_age_seconds]
      properties:
        view: {type: string}
        state: {type: string, enum: [up, down, unknown]}
        view_shard_count: {type: integer, description: Of those in this state}
        reason: {$ref: '#/components/schemas/Reason'}
        reason_age_seconds: {$ref: '#/components/schemas/Seconds'}
    DegradedShards:
      type: object
      required: [ready_agent_count, shards]
      properties:
        ready_agent_count: {type: integer}
        shards: {type: array, items: {type: integer}}
    NodeList:
      type: object
      required: [monitor, leader, nodes, source_agents_per_shard, degraded_shards]
      properties:
        monitor: {type: string}
        leader: {type: [string, 'null']}
        nodes: {type: array, items: {$ref: '#/components/schemas/Node'}}
        source_agents_per_shard: {type: integer}
        degraded_shards:
          description: The shards with fewer ready source agents than source_agents_per_shard; null if unknown
          type: [array, 'null']
          items: {$ref: '#/components/schemas/DegradedShards'}
    Backup:
      type: object
      required: [backup_version, cluster, state]
      properties:
        backup_version: {type: integer}
        cluster: {type: string}
        open_note_ids: {type: array, items: {type: string}, description: One for each note of an open finding}
        closed_note_ids: {type: array, items: {type: string}, description: One for each note of a closed finding}
        state: {type: array, items: {type: string}, description: Opaque}
