# The target `bundled_libraries`: every library except Ceph's and the C and C++ runtimes, as static archives.
# A program then runs on any distribution that has those three. See journal/portable-program.md.
pkg_check_modules(BUNDLED REQUIRED absl_btree absl_failure_signal_handler absl_flat_hash_map absl_flat_hash_set
                  absl_node_hash_map absl_strings absl_time fuse3 libseccomp libxxhash libzstd rocksdb)
# The pkg-config file of RocksDB omits the compression libraries that its archive needs.
set(archives ${BUNDLED_LIBRARIES} csv bz2 lz4 snappy z)
list(REMOVE_ITEM archives atomic dl m pthread rt)
list(TRANSFORM archives REPLACE "(.+)" "-l:lib\\1.a")
list(JOIN archives "," archives)

add_library(bundled_libraries STATIC ${CMAKE_CURRENT_LIST_DIR}/fmt.cc ${CMAKE_CURRENT_LIST_DIR}/spdlog.cc
            ${CMAKE_CURRENT_LIST_DIR}/condition_variable.cc)
target_compile_definitions(bundled_libraries PUBLIC $<TARGET_PROPERTY:spdlog::spdlog,INTERFACE_COMPILE_DEFINITIONS>)
target_include_directories(bundled_libraries SYSTEM PUBLIC ${BUNDLED_INCLUDE_DIRS})
target_link_libraries(bundled_libraries PUBLIC $<LINK_GROUP:RESCAN,${archives}> Threads::Threads)
target_link_options(bundled_libraries INTERFACE LINKER:--wrap=_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE)

# The program's malloc, which takes a quarter off a recovery on 32 cores: see journal/one-host-time.md.
# The sanitizers and the scale tests bring their own, so it is not among the bundled libraries.
set(allocator_library -l:libtcmalloc_minimal.a)

# With lazy binding, the program starts with a librados that lacks a function, and can name the cause.
# Without --export-dynamic, GNU ld does not export the allocator.
set(portable_link_options LINKER:-z,lazy LINKER:--export-dynamic
                          LINKER:--version-script=${CMAKE_CURRENT_LIST_DIR}/exports.map)
