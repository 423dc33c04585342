version: "2"

run:
  timeout: 20m
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errorlint
    - funlen
    - gocheckcompilerdirectives
    - gocognit
    - lll
    - makezero
    - nilnesserr
    - nolintlint
    - reassign
    - revive
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    funlen:
      lines: 80
      statements: 60
    gocognit:
      min-complexity: 35
    lll:
      line-length: 160
    nolintlint:
      require-explanation: true
      require-specific: true
    revive:
      rules:
        - name: context-as-argument
          arguments: [{allowTypesBefore: "*testing.T,testing.TB"}]
        - name: error-naming
        - name: error-strings
        - name: exported
          arguments: [disableStutteringCheck]
        - name: indent-error-flow
        - name: package-comments
        - name: range
        - name: receiver-naming
        - name: unreachable-code
        - name: var-naming
  exclusions:
    rules:
      # Only a bare io.EOF ends a cursor or a call. A wrapped one is a failure.
      - source: '[!=]= io\.EOF'
        linters: [errorlint]
      # A table of cases is long, and none the worse for it.
      - path: _test\.go
        linters: [funlen, gocognit, lll]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
