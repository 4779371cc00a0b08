find_package(Boost 1.81 REQUIRED)

coppice_library(http SOURCES http_server.cc DEPS base tls Boost::headers OpenSSL::SSL)
