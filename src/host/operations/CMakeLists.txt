coppice_library(host/operations BATCHES 1
  SOURCES
    cluster_series.cc
    metrics.cc
    operations_layer.cc
    site.cc
    standard_services.cc
    survey.cc
  DEPS host_api http)
file(CREATE_LINK ${PROJECT_SOURCE_DIR}/web ${PROJECT_BINARY_DIR}/share/coppice/web SYMBOLIC)

coppice_test(host_operations_test
  SOURCES
    cluster_series_test.cc
  DEPS host_operations)
