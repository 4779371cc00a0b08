coppice_library(machine/devices
  SOURCES
    agent_port.cc
    balloon.cc
    block.cc
    data_disks.cc
    faulty_block.cc
    generation_id.cc
    net.cc
    rng.cc
    uart.cc
    virtio.cc
    virtqueue.cc
  DEPS machine_memory absl::inlined_vector absl::strings PkgConfig::xxhash)
