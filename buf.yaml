version: v2
modules:
  - path: proto
lint:
  use:
    - STANDARD
  ignore_only:
    # A source forwards ConfirmHead to the attestors, with the same messages.
    RPC_REQUEST_RESPONSE_UNIQUE: [proto/bcr/v1/attestor.proto, proto/bcr/v1/source.proto]
