version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=github.com/wuyan-lending/bcr
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: [module=github.com/wuyan-lending/bcr, simple]
