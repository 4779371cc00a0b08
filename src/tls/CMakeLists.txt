coppice_library(tls SOURCES credentials.cc DEPS base OpenSSL::Crypto PkgConfig::GRPC)
