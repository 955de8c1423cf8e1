orrery_layer(bootstrap orrery_os orrery_ipc ${CMAKE_DL_LIBS})

# Only PMIx's headers: the library is loaded at run time, and only by processes that need it.
pkg_check_modules(pmix REQUIRED pmix)
target_include_directories(orrery_bootstrap SYSTEM PUBLIC ${pmix_INCLUDE_DIRS})
