"""The messages of the gRPC API, generated from proto/coppice/v1. `coppice_pb2` has them all."""
