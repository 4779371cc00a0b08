find_package(LibArchive REQUIRED)
pkg_check_modules(EXT2FS REQUIRED IMPORTED_TARGET ext2fs com_err)

coppice_library(image
  SOURCES apt.cc cache.cc configure.cc embedded.cc ext4.cc files.cc image.cc kernel.cc
          kubernetes_package.cc packages.cc port.cc shell.cc
  DEPS machine page_files protocol LibArchive::LibArchive PkgConfig::EXT2FS)

add_dependencies(image guest_programs)
set(built ${PROJECT_BINARY_DIR}/guest)
set(source ${PROJECT_SOURCE_DIR}/guest)
set_property(SOURCE embedded.cc PROPERTY COMPILE_OPTIONS -Wa,-I${built} -Wa,-I${source})
set_property(SOURCE embedded.cc PROPERTY OBJECT_DEPENDS
  ${guest_programs}
  ${source}/agent/coppice-agent.service ${source}/agent/coppice-spare.service
  ${source}/image/configure.sh ${source}/kubernetes/build.sh
  ${source}/kubernetes/conda.sha256 ${source}/kubernetes/coredns.go
  ${source}/kubernetes/go.mod ${source}/kubernetes/go.sum)

add_executable(coppice-image main.cc)
target_link_libraries(coppice-image PRIVATE image)

coppice_test(image_test SOURCES image_test.cc DEPS image)
