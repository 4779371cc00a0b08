find_package(Boost 1.81 REQUIRED)

coppice_library(http
  SOURCES
    address_check.cc
    client.cc
    host_patterns.cc
    http_server.cc
    links.cc
    message.cc
  DEPS base tls Boost::headers OpenSSL::SSL)
# Asio uses fences, and GCC warns that TSan does not model them.
target_compile_options(http PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)

coppice_test(http_test SOURCES message_test.cc DEPS http SANITIZED)
