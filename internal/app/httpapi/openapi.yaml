openapi: 3.1.0
info:
  title: Tern Tables
  version: "1"
  description: |
    Every table server answers at its `--http` address, for any key. Under `/v1`, parameters and fields may be
    added, but none is removed or changes its meaning. A parameter that is not listed here is refused.

    Keys, qualifiers and values are text, with `\xNN` for any other byte and `\x5c` for a backslash.
    The schema of `application/x-ndjson` is that of each line.

    An answer that breaks off lacks its last chunk, which HTTP clients report as an error.
servers:
  - url: /
security: [{bearer: []}, {basic: []}, {}]
paths:
  /v1/openapi.yaml:
    get:
      operationId: openapi
      summary: This file
      responses:
        "200": {description: The file., content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tables/{table}/rows:
    parameters:
      - $ref: "#/components/parameters/table"
    get:
      operationId: readRows
      summary: Read some keys, a prefix or a range, in key order
      parameters:
        - $ref: "#/components/parameters/key"
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/reverse"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/columns"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/versions"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: writeRows
      summary: Write rows, each atomically
      description: |
        **Follow the redirects.** The server writes only for a caller that is still waiting, so that a request which
        was given up never lands over a later write. Only the status 200 says that every row is durable.
        A request may have 16 MiB and 100,000 cells. If any line is malformed, nothing is written.
      parameters:
        - $ref: "#/components/parameters/escaped"
        - $ref: "#/components/parameters/literal"
      requestBody:
        required: true
        content:
          application/x-ndjson: {schema: {$ref: "#/components/schemas/NewRow"}}
          application/jsonl: {schema: {$ref: "#/components/schemas/NewRow"}}
          application/json: {schema: {$ref: "#/components/schemas/NewRow"}}
      responses:
        "200": {$ref: "#/components/responses/Written"}
        "303": {$ref: "#/components/responses/Confirm"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/writes/{secret}:
    parameters:
      - {name: secret, in: path, required: true, schema: {type: string}}
    get:
      operationId: confirmWrite
      summary: Where a write redirects to. Come once, within 10 s, to any table server
      responses:
        "200": {$ref: "#/components/responses/Written"}
        "303": {$ref: "#/components/responses/Confirm"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: confirmWriteByPost
      summary: The same, for clients that keep their method
      responses:
        "200": {$ref: "#/components/responses/Written"}
        "303": {$ref: "#/components/responses/Confirm"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tables/{table}/count:
    parameters:
      - $ref: "#/components/parameters/table"
    get:
      operationId: count
      summary: Count rows
      parameters:
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/columns"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/versions"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: How many rows a read with these parameters would give.
          content:
            application/json:
              schema: {type: object, required: [rows], properties: {rows: {type: integer, format: int64}}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tables/{table}/latest:
    parameters:
      - $ref: "#/components/parameters/table"
      - $ref: "#/components/parameters/columns"
      - $ref: "#/components/parameters/from"
      - $ref: "#/components/parameters/to"
      - $ref: "#/components/parameters/versions"
      - $ref: "#/components/parameters/format"
      - $ref: "#/components/parameters/timeout"
    get:
      operationId: latest
      summary: Read the last row under each prefix that has one, in the order given
      parameters:
        - $ref: "#/components/parameters/prefixes"
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: latestOfMany
      summary: The same, for more prefixes than fit in a URL of 16 KiB
      requestBody:
        required: true
        content:
          application/x-www-form-urlencoded:
            schema:
              type: object
              required: [prefix]
              properties:
                prefix: {type: array, minItems: 1, maxItems: 9000, items: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Rows"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tables/{table}/series:
    parameters:
      - $ref: "#/components/parameters/table"
    get:
      operationId: series
      summary: Sum up a numeric column by buckets of cell timestamps
      parameters:
        - $ref: "#/components/parameters/prefix"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/column"
        - $ref: "#/components/parameters/bucket"
        - $ref: "#/components/parameters/encoding"
        - $ref: "#/components/parameters/offset"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: A line for each bucket that has a number, oldest first. At most 100,000 buckets may have cells.
          headers:
            Tern-Not-Numbers:
              description: The cells that held no number, also in buckets that have no line.
              schema: {type: integer, format: int64}
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/Bucket"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer, description: "From `tern token create`. A cluster without TLS needs none."}
    basic: {type: http, scheme: basic, description: "Any name, and a token for the password."}
  parameters:
    table: {name: table, in: path, required: true, schema: {type: string}, example: readings}
    key: {name: key, in: query, description: Just these rows., schema: {type: array, items: {type: string, minLength: 1}}}
    prefix: {name: prefix, in: query, description: The rows whose keys begin with this., schema: {type: string}}
    prefixes: {name: prefix, in: query, required: true, schema: {type: array, minItems: 1, items: {type: string}}}
    start: {name: start, in: query, description: Begin at this key., schema: {type: string}}
    end: {name: end, in: query, description: Stop before this key., schema: {type: string}}
    reverse: {name: reverse, in: query, description: From the last row to the first., schema: {type: boolean}}
    limit: {name: limit, in: query, description: Stop after so many rows. 0 is no limit., schema: {type: integer, format: int32, minimum: 0}}
    columns: {name: column, in: query, description: "Only these, each `FAMILY` or `FAMILY:QUALIFIER`.", schema: {type: array, items: {type: string}}}
    column: {name: column, in: query, required: true, description: "`FAMILY:QUALIFIER`. Every version counts.", schema: {type: string}, example: "r:speed"}
    from:
      name: from
      in: query
      description: Only cells of this time or later. RFC 3339, microseconds since 1970, a number with `s`, `ms` or `ns`, `now`, or like `now-1d`.
      schema: {type: string}
    to: {name: to, in: query, description: Only cells from before this time., schema: {type: string}}
    versions: {name: versions, in: query, description: Only the newest so many of each column., schema: {type: integer, format: int32, minimum: 0}}
    bucket: {name: bucket, in: query, required: true, description: "Its width, such as `5m` or `7d`. Buckets count from 1970 in UTC.", schema: {type: string}, example: 1h}
    encoding:
      name: encoding
      in: query
      description: How a value holds its number.
      schema:
        type: string
        default: text
        enum: [text, int8, int16be, int16le, int32be, int32le, int64be, int64le, uint8, uint16be, uint16le, uint32be, uint32le, uint64be, uint64le,
          float32be, float32le, float64be, float64le]
    offset: {name: offset, in: query, description: The number begins after so many bytes of the value., schema: {type: integer, format: int32, minimum: 0}}
    format:
      name: format
      in: query
      description: In CSV, a character that could begin a spreadsheet's formula is written as `\xNN`.
      schema: {type: string, enum: [jsonl, csv], default: jsonl}
    timeout: {name: timeout, in: query, description: "Give up after this long, such as `5s`. By default, after a minute without progress.", schema: {type: string}}
    escaped: {name: escaped, in: query, description: '`\xNN` in the body is a byte. Text with `\x` needs this or `literal`.', schema: {type: boolean}}
    literal: {name: literal, in: query, description: '`\xNN` in the body is four characters.', schema: {type: boolean}}
  responses:
    Rows:
      description: A line of JSON for each row, or of CSV for each cell. A row that is absent has none.
      content:
        application/x-ndjson: {schema: {$ref: "#/components/schemas/Row"}}
        text/csv: {schema: {type: string}}
    Written:
      description: Every row is durable.
      content:
        application/json:
          schema: {type: object, required: [rows, cells], properties: {rows: {type: integer}, cells: {type: integer}}}
    Confirm:
      description: The write goes on once you GET the Location. There are at most nine of these.
      headers:
        Location: {required: true, schema: {type: string}}
      content:
        application/json: {schema: {$ref: "#/components/schemas/Problem"}}
    Problem:
      description: |
        400, 401, 403, 404, 409 and 501: refused, and trying again will not help. 503: refused, so try again.
        502: a write is applied once or not at all. If `failed` is present, that holds only for the lines in it,
        each by its own code, and the others have been written. A stranger or another origin is refused in plain text.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Problem"}}
        text/plain: {schema: {type: string}}
  schemas:
    Row:
      type: object
      required: [key, cells]
      properties:
        key: {type: string}
        cells:
          type: array
          items:
            type: object
            required: [family, qualifier, timestamp, value]
            properties:
              family: {type: string}
              qualifier: {type: string}
              timestamp: {type: integer, format: int64, description: Microseconds since 1970.}
              value: {type: string}
    NewRow:
      type: object
      required: [key, cells]
      additionalProperties: false
      properties:
        key: {type: string, minLength: 1}
        cells:
          type: array
          minItems: 1
          items:
            type: object
            required: [family, value]
            additionalProperties: false
            properties:
              family: {type: string, minLength: 1}
              qualifier: {type: string}
              timestamp:
                type: [integer, string]
                description: Microseconds since 1970, RFC 3339, or a number with `s`, `ms`, `us` or `ns`. By default, the server's time.
              value: {type: [string, number, boolean], description: A number or a boolean is stored as the text that it is written in.}
    Bucket:
      type: object
      required: [time, count, min, mean, max]
      properties:
        time: {type: string, format: date-time, description: The bucket's start.}
        count: {type: integer, format: int64, description: The cells that hold a number.}
        min: {type: number}
        mean: {type: number}
        max: {type: number}
        not_numbers: {type: integer, format: int64, description: The other cells. Absent if there are none.}
    Code:
      type: string
      enum: [invalid, unauthenticated, denied, not_found, conflict, unimplemented, unavailable, unknown, unconfirmed]
    Problem:
      type: object
      required: [code, error]
      properties:
        code: {$ref: "#/components/schemas/Code"}
        error: {type: string}
        failed:
          type: array
          items:
            type: object
            required: [line, code]
            properties:
              line: {type: integer, description: Counted from 1.}
              code: {$ref: "#/components/schemas/Code"}
              error: {type: string, description: Only the first hundred have it.}
