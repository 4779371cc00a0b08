coppice_library(tls SOURCES credentials.cc DEPS base absl::synchronization OpenSSL::Crypto PkgConfig::GRPC)
