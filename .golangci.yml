version: "2"
run:
  tests: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - gocognit
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    # One rule for each layer of docs/architecture.md, which denies the layers above it. Tests may import any layer.
    depguard:
      rules:
        testkit:
          files: ["${base-path}/internal/testkit/**", "!$test"]
          deny: [&cmd {pkg: github.com/wuyan-lending/bcr/cmd}]
        ops:
          files: ["${base-path}/internal/ops/**", "!$test"]
          deny: [*cmd, &testkit {pkg: github.com/wuyan-lending/bcr/internal/testkit}]
        node:
          files: ["${base-path}/internal/node/**", "!$test"]
          deny: [*cmd, *testkit, &ops {pkg: github.com/wuyan-lending/bcr/internal/ops}]
        daemons:
          files: ["${base-path}/internal/watcher/**", "${base-path}/internal/keeper/**", "${base-path}/internal/source/**", "!$test"]
          deny: [*cmd, *testkit, *ops, &node {pkg: github.com/wuyan-lending/bcr/internal/node}]
        index:
          files: ["${base-path}/internal/index/**", "!$test"]
          deny: [*cmd, *testkit, *ops, *node, &watcher {pkg: github.com/wuyan-lending/bcr/internal/watcher}, &keeper {pkg: github.com/wuyan-lending/bcr/internal/keeper}, &source {pkg: github.com/wuyan-lending/bcr/internal/source}]
        registry:
          files: ["${base-path}/internal/registry/**", "${base-path}/internal/migration/**", "!$test"]
          deny: [*cmd, *testkit, *ops, *node, *watcher, *keeper, *source, &index {pkg: github.com/wuyan-lending/bcr/internal/index}]
        consensus:
          files: ["${base-path}/internal/consensus/**", "!$test"]
          deny: [*cmd, *testkit, *ops, *node, *watcher, *keeper, *source, *index, &registry {pkg: github.com/wuyan-lending/bcr/internal/registry}]
        rpc:
          files: ["${base-path}/internal/rpc/**", "!$test"]
          deny: [*cmd, *testkit, *ops, *node, *watcher, *keeper, *source, *index, *registry, &consensus {pkg: github.com/wuyan-lending/bcr/internal/consensus}]
        client:
          files: ["${base-path}/client/**", "${base-path}/genesis/**", "${base-path}/policy/**", "!$test"]
          deny: [*cmd, *testkit, *ops, *node, *watcher, *keeper, *source, *index, *registry, *consensus, &rpc {pkg: github.com/wuyan-lending/bcr/internal/rpc}]
        verifiers:
          files: ["${base-path}/certificate/**", "${base-path}/claim/**", "${base-path}/ledger/**", "${base-path}/merkle/**", "${base-path}/internal/encoding/**", "!$test"]
          deny: [*cmd, *testkit, *ops, *node, *watcher, *keeper, *source, *index, *registry, *consensus, *rpc, &client {pkg: github.com/wuyan-lending/bcr/client}, &genesis {pkg: github.com/wuyan-lending/bcr/genesis}, &policy {pkg: github.com/wuyan-lending/bcr/policy}]
        api:
          files: ["${base-path}/apierror/**", "${base-path}/proto/**", "!$test"]
          deny: [*cmd, *testkit, *ops, *node, *watcher, *keeper, *source, *index, *registry, *consensus, *rpc, *client, *genesis, *policy, &certificate {pkg: github.com/wuyan-lending/bcr/certificate}, &claim {pkg: github.com/wuyan-lending/bcr/claim}, &ledger {pkg: github.com/wuyan-lending/bcr/ledger}, &merkle {pkg: github.com/wuyan-lending/bcr/merkle}, &encoding {pkg: github.com/wuyan-lending/bcr/internal/encoding}]
        base:
          files: ["${base-path}/internal/base/**", "!$test"]
          deny: [*cmd, *testkit, *ops, *node, *watcher, *keeper, *source, *index, *registry, *consensus, *rpc, *client, *genesis, *policy, *certificate, *claim, *ledger, *merkle, *encoding, &apierror {pkg: github.com/wuyan-lending/bcr/apierror}, &proto {pkg: github.com/wuyan-lending/bcr/proto}]
        verifiers-without-io:
          files: ["${base-path}/certificate/**", "${base-path}/claim/**", "${base-path}/ledger/**", "${base-path}/merkle/**", "${base-path}/internal/encoding/**", "${base-path}/apierror/*.go", "!$test"]
          deny: [{pkg: net}, {pkg: os}, {pkg: connectrpc.com}, {pkg: github.com/wuyan-lending/bcr/apierror/connecterror}, {pkg: github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect}]
        deterministic-core:
          files: ["${base-path}/internal/consensus/core/**", "!$test"]
          deny: [{pkg: net}, {pkg: github.com/wuyan-lending/bcr/internal/rpc/transport}]
        flags-only-in-commands:
          files: ["!${base-path}/cmd/**", "!$test"]
          deny: [{pkg: github.com/spf13}]
    gocognit:
      min-complexity: 30
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    paths:
      - node_modules
formatters:
  enable:
    - gofmt
    - goimports
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
