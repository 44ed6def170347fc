version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=github.com/wuyan-lending/bcr
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: [module=github.com/wuyan-lending/bcr, simple]
  # A replica decodes these for every claim. See journal/state-machine.md.
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    opt: [module=github.com/wuyan-lending/bcr, features=unmarshal_unsafe]
    types: [bcr.internal.replication.v1.Payload]
  - local: [go, tool, protoc-gen-go-vtproto]
    out: .
    opt: [module=github.com/wuyan-lending/bcr, features=unmarshal_unsafe+marshal+size]
    types:
      - bcr.internal.registry.v1.AddressRow
      - bcr.internal.registry.v1.Outcome
      - bcr.internal.registry.v1.Pack
      - bcr.internal.registry.v1.ProvenEvents
      - bcr.internal.sealing.v1.CandidateBatch
      - bcr.internal.registry.v1.Claim
      - bcr.internal.registry.v1.SealBatch
