# Plants unsafe shortcuts in copies of the sources in `planted_folder`, to show that a simulation
# notices what they break. `planted_header` declares `sim::takes(NAME)`, which turns one on.

# plant(NAME SYMPTOM FILE OLD NEW): replaces OLD with NEW in FILE, where TAKEN says whether the
# shortcut is on. The simulation must then report SYMPTOM.
function(plant name symptom file old new)
  set(original ${PROJECT_SOURCE_DIR}/${planted_folder}/${file})
  set(text "${text_of_${file}}")
  if(NOT text)
    file(READ ${original} text)
    string(PREPEND text "#include \"${planted_header}\"\n")
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${original})
    set(planted_files ${planted_files} ${file} PARENT_SCOPE)
  endif()
  string(FIND "${text}" "${old}" found)
  if(found EQUAL -1)
    message(FATAL_ERROR "The shortcut ${name} has lost its place in ${original}")
  endif()
  string(REPLACE TAKEN "sim::takes(\"${name}\")" new "${new}")
  string(REPLACE "${old}" "${new}" text "${text}")
  set(text_of_${file} "${text}" PARENT_SCOPE)
  set(symptom_of_${name} "${symptom}" PARENT_SCOPE)
  list(APPEND shortcuts ${name})
  list(REMOVE_DUPLICATES shortcuts)
  set(shortcuts ${shortcuts} PARENT_SCOPE)
endfunction()

# Writes the copies, and lists them in `sources_with_shortcuts`.
macro(write_planted_sources)
  foreach(file IN LISTS planted_files)
    file(CONFIGURE OUTPUT shortcuts/${file} CONTENT "${text_of_${file}}" @ONLY)
    list(APPEND sources_with_shortcuts ${CMAKE_CURRENT_BINARY_DIR}/shortcuts/${file})
  endforeach()
endmacro()
