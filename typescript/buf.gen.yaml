version: v2
clean: true
inputs:
  - directory: ..
    paths: [../proto/bcr/v1]
plugins:
  - local: protoc-gen-es
    out: src/generated
    opt: [target=ts, import_extension=js, json_types=true]
