find_package(Protobuf REQUIRED)

set(generated_directory ${PROJECT_BINARY_DIR}/generated)
set(generated_files ${generated_directory}/agent/control.pb.cc
                    ${generated_directory}/agent/control.pb.h)
file(MAKE_DIRECTORY ${generated_directory})
add_custom_command(
  OUTPUT ${generated_files}
  COMMAND protobuf::protoc --cpp_out=${generated_directory} -I${PROJECT_SOURCE_DIR}/src
          ${CMAKE_CURRENT_SOURCE_DIR}/control.proto
  DEPENDS control.proto)
add_library(pairkv_control_proto STATIC ${generated_files})
target_include_directories(pairkv_control_proto SYSTEM PUBLIC
  $<BUILD_INTERFACE:${generated_directory}>)
target_link_libraries(pairkv_control_proto PUBLIC protobuf::libprotobuf-lite)

pairkv_add_module(agent pairkv_protocol pairkv_control_proto)
