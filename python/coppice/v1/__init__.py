"""The messages of the gRPC API, generated from coppice.proto."""
