# Assembles the package in build/python, from links to its sources and two generated parts: the
# API's messages, and the blocking client. build/bin/python can import it.

find_package(Protobuf REQUIRED)
set(package_root ${PROJECT_BINARY_DIR}/python)
file(GLOB api CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/proto/coppice/v1/*.proto)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}
     coppice/*.py coppice/*.html coppice/*.js coppice/*.css
     coppice/py.typed coppice_verifiers/*.py)
# A link to a source that has been moved would still be listed as a module.
file(MAKE_DIRECTORY ${package_root})
execute_process(COMMAND find ${package_root} -xtype l -delete COMMAND_ERROR_IS_FATAL ANY)
foreach(source ${sources})
  get_filename_component(folder ${package_root}/${source} DIRECTORY)
  file(MAKE_DIRECTORY ${folder})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/${source} ${package_root}/${source} SYMBOLIC)
  if(source MATCHES "^coppice/aio/(.*)" AND NOT source MATCHES "/runtime.py$")
    string(REPLACE /aio/ /blocking/ output ${package_root}/${source})
    add_custom_command(
      OUTPUT ${output}
      COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/make_blocking.py
              ${CMAKE_CURRENT_SOURCE_DIR}/${source} ${output}
      DEPENDS ${source} make_blocking.py)
    list(APPEND generated ${output})
  endif()
endforeach()

add_custom_command(
  OUTPUT ${package_root}/coppice/v1/coppice_pb2.py
  COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/make_messages.py ${package_root}
          $<TARGET_FILE:protobuf::protoc>
  DEPENDS ${api} make_messages.py)
add_custom_target(python_package ALL DEPENDS ${generated} ${package_root}/coppice/v1/coppice_pb2.py)

# `make core` leaves this out, since only `coppice eval` needs it.
set(libraries ${PROJECT_BINARY_DIR}/python-libraries)
add_custom_command(OUTPUT ${libraries}/openai/__init__.py
  COMMAND ${PROJECT_SOURCE_DIR}/scripts/fetch-openai ${libraries}
  DEPENDS ${PROJECT_SOURCE_DIR}/scripts/fetch-openai
  COMMENT "Installing OpenAI's client library"
  VERBATIM)
add_custom_target(python_libraries ALL DEPENDS ${libraries}/openai/__init__.py)

configure_file(python.sh ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/python COPYONLY)
