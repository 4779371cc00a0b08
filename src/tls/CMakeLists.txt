coppice_library(tls SOURCES credentials.cc listener.cc
  DEPS base absl::synchronization OpenSSL::Crypto grpc_libraries)
