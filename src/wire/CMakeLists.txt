find_package(Protobuf REQUIRED)
bellows_layer(wire bellows_base protobuf::libprotobuf)

file(GLOB schemas CONFIGURE_DEPENDS *.proto)
set(generated_dir ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_dir})
foreach(schema ${schemas})
  get_filename_component(name ${schema} NAME_WE)
  set(generated ${generated_dir}/wire/${name}.pb.cc ${generated_dir}/wire/${name}.pb.h)
  add_custom_command(OUTPUT ${generated} DEPENDS ${schemas}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_dir} ${schema})
  target_sources(bellows_wire PRIVATE ${generated})
endforeach()
target_include_directories(bellows_wire SYSTEM PUBLIC $<BUILD_INTERFACE:${generated_dir}>)
