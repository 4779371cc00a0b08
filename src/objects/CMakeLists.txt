find_package(Boost 1.81 REQUIRED)
pkg_check_modules(CURL REQUIRED libcurl)  # For its headers. curl_library.cc loads the library.

coppice_library(objects
  SOURCES
    archive.cc
    bucket.cc
    curl_library.cc
    folder_bucket.cc
    s3_bucket.cc
  DEPS store absl::random_random Boost::headers)
target_include_directories(objects SYSTEM PRIVATE ${CURL_INCLUDE_DIRS})

coppice_test(objects_test SOURCES archive_test.cc DEPS objects tree SLOW)
target_compile_definitions(objects_test PRIVATE
  FETCH_SEAWEEDFS="${PROJECT_SOURCE_DIR}/scripts/fetch-seaweedfs")
