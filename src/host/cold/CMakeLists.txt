coppice_library(host/cold BATCHES 1
  SOURCES
    cold_layer.cc
    freezer.cc
    object_store.cc
    thawer.cc
  DEPS host_recovery objects)
