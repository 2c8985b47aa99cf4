version: v2
inputs:
  - directory: ../../../proto
plugins:
  - local: [go, tool, protoc-gen-go]
    out: .
    opt: module=github.com/suvela/depotfs/internal/rpc/pb
  - local: [go, tool, protoc-gen-connect-go]
    out: .
    opt: [module=github.com/suvela/depotfs/internal/rpc/pb, simple]
