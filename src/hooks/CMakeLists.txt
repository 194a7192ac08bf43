# A say in malloc(), locks and main(). The shared library compiles hooks.cpp too.
bellows_layer(hooks bellows_node)
target_link_libraries(bellows_program INTERFACE bellows_hooks)
if(BELLOWS_SANITIZE)
  target_compile_definitions(bellows_hooks PRIVATE BELLOWS_SANITIZED)
endif()

# Gives a line of the linker script for each static library whose variables are not the program's.
function(bellows_foreign_sections result sections)
  set(archives /lib*.a /usr/lib*.a *libgfortran.a *libgomp.a *libstdc++.a *libgcc*.a *libgcov.a
               *libbacktrace.a *lib?san.a *libubsan.a *libclang_rt*.a)
  foreach(layer base wire grid plan store hdf5 protocol net ledger node hooks bindings fortran)
    list(APPEND archives *libbellows_${layer}.a)
  endforeach()
  list(TRANSFORM archives APPEND ":*(${sections})")
  list(JOIN archives "\n    " lines)
  set(${result} "${lines}" PARENT_SCOPE)
endfunction()
# All but .data.rel.ro, which becomes read-only.
bellows_foreign_sections(data
  ".data .data.[!r]* .data.r[!e]* .data.re[!l]* .data.rel .data.rel.[!r]* .data.rel.r[!o]*")
bellows_foreign_sections(zeros ".bss .bss.* COMMON")
# All but .tdata.kept: see program_start.cpp.
bellows_foreign_sections(thread_data ".tdata .tdata.[!k]*")
bellows_foreign_sections(thread_zeros ".tbss .tbss.*")

include(GNUInstallDirs)
set(script ${PROJECT_BINARY_DIR}/bellows.ld)
configure_file(bellows.ld.in ${script} @ONLY)
target_link_options(bellows_program INTERFACE $<BUILD_INTERFACE:LINKER:-T,${script}>
  $<INSTALL_INTERFACE:LINKER:-T,$<INSTALL_PREFIX>/${CMAKE_INSTALL_LIBDIR}/bellows/bellows.ld>)
set_property(TARGET bellows_program PROPERTY INTERFACE_LINK_DEPENDS $<BUILD_INTERFACE:${script}>)
