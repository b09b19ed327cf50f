# The installation rules and the Debian packages. Each component is one package.
include(GNUInstallDirs)
set(generated_directory ${CMAKE_BINARY_DIR}/generated)
set(debian_directory ${CMAKE_CURRENT_LIST_DIR}/debian)

add_custom_command(OUTPUT ${generated_directory}/nsrebuild.8.gz ${generated_directory}/nsrebuild.bash
  COMMAND nsrebuild manual > nsrebuild.8
  COMMAND gzip -9nf nsrebuild.8
  COMMAND nsrebuild completion > nsrebuild.bash
  DEPENDS nsrebuild WORKING_DIRECTORY ${generated_directory})
add_custom_command(OUTPUT ${generated_directory}/changelog.gz
  COMMAND gzip -9nc ${debian_directory}/changelog > ${generated_directory}/changelog.gz
  DEPENDS ${debian_directory}/changelog)
add_custom_target(installed-files ALL
  DEPENDS cls_nsrebuild ${generated_directory}/nsrebuild.8.gz ${generated_directory}/changelog.gz)

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME nsrebuild)
install(TARGETS nsrebuild)
install(FILES ${CMAKE_CURRENT_LIST_DIR}/nsrebuild-agent@.service ${CMAKE_CURRENT_LIST_DIR}/nsrebuild-backup@.service
        ${CMAKE_CURRENT_LIST_DIR}/nsrebuild-backup@.timer DESTINATION lib/systemd/system)
install(FILES ${generated_directory}/nsrebuild.8.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(FILES ${generated_directory}/nsrebuild.bash RENAME nsrebuild
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(DIRECTORY docs/ TYPE DOC FILES_MATCHING PATTERN *.md)
install(FILES README.md CHANGELOG.md TYPE DOC)
install(TARGETS cls_nsrebuild DESTINATION lib/${CMAKE_LIBRARY_ARCHITECTURE}/rados-classes
        COMPONENT nsrebuild-osd-class)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_ENABLE_COMPONENT_DEPENDS OFF)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_COMPRESSION_TYPE xz)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)
set(CPACK_DEBIAN_PACKAGE_MAINTAINER "nsrebuild maintainers <maintainers@nsrebuild.example>")
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# An empty summary makes the first line of each description the synopsis.
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "")
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
    OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
foreach(package nsrebuild nsrebuild-osd-class)
  string(TOUPPER ${package} component)
  set(CPACK_DEBIAN_${component}_PACKAGE_NAME ${package})
  install(FILES ${debian_directory}/copyright ${generated_directory}/changelog.gz
          DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/${package} COMPONENT ${package})
endforeach()

set(CPACK_DEBIAN_NSREBUILD_DESCRIPTION "rebuilds the directory tree of a damaged CephFS filesystem
nsrebuild recovers a filesystem whose MDS journals or directory objects are
lost, from the backtraces of its objects. This package has the command and
the systemd unit of the agent that runs on each storage server.")
# `mount` needs fuse3. osdmaptool from ceph-base saves one monitor command per PG, but has large dependencies.
set(CPACK_DEBIAN_NSREBUILD_PACKAGE_RECOMMENDS fuse3)
set(CPACK_DEBIAN_NSREBUILD_PACKAGE_SUGGESTS "ceph-base, ceph-common, nsrebuild-osd-class")
set(CPACK_DEBIAN_NSREBUILD_PACKAGE_CONTROL_EXTRA
    ${debian_directory}/postinst ${debian_directory}/prerm ${debian_directory}/postrm)

set(CPACK_DEBIAN_NSREBUILD-OSD-CLASS_DESCRIPTION "Ceph object class that speeds up the scan of nsrebuild
The class lists and decodes objects inside the OSD. It is optional, and
disables itself in a build of ceph-osd that it was not tested with.")
set(CPACK_DEBIAN_NSREBUILD-OSD-CLASS_PACKAGE_DEPENDS ceph-osd)
include(CPack)
