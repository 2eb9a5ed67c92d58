# Defines the targets chunkcast::chunkcast, which is the shared library, and chunkcast::static.
if(TARGET chunkcast::chunkcast)
  return()
endif()
get_filename_component(_chunkcast_lib "${CMAKE_CURRENT_LIST_DIR}/../.." REALPATH)

add_library(chunkcast::chunkcast SHARED IMPORTED)
set_target_properties(chunkcast::chunkcast PROPERTIES
  IMPORTED_LOCATION "${_chunkcast_lib}/@SONAME@"
  IMPORTED_SONAME "@SONAME@")

add_library(chunkcast::static STATIC IMPORTED)
set_target_properties(chunkcast::static PROPERTIES
  IMPORTED_LOCATION "${_chunkcast_lib}/libchunkcast.a"
  INTERFACE_LINK_LIBRARIES "pthread;dl;m;rt;util")

set_target_properties(chunkcast::chunkcast chunkcast::static PROPERTIES
  INTERFACE_INCLUDE_DIRECTORIES "${_chunkcast_lib}/../include")
unset(_chunkcast_lib)
