# The installation rules and the target `packages`. Each component is one Debian package. The tarball and the
# RPM have the component nsrebuild only, because the object class runs only in Debian's ceph-osd.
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
add_custom_command(OUTPUT ${generated_directory}/licenses/README
  COMMAND ${CMAKE_CURRENT_LIST_DIR}/collect-licenses ${generated_directory}/licenses
  DEPENDS ${CMAKE_CURRENT_LIST_DIR}/collect-licenses nsrebuild)
set(generated_files ${generated_directory}/nsrebuild.8.gz ${generated_directory}/changelog.gz
    ${generated_directory}/licenses/README)
add_custom_target(installed-files ALL DEPENDS cls_nsrebuild ${generated_files})

set(CMAKE_INSTALL_DEFAULT_COMPONENT_NAME nsrebuild)
install(TARGETS nsrebuild)
install(FILES ${CMAKE_CURRENT_LIST_DIR}/nsrebuild-agent@.service ${CMAKE_CURRENT_LIST_DIR}/nsrebuild-backup@.service
        ${CMAKE_CURRENT_LIST_DIR}/nsrebuild-backup@.timer DESTINATION lib/systemd/system)
install(FILES ${generated_directory}/nsrebuild.8.gz DESTINATION ${CMAKE_INSTALL_MANDIR}/man8)
install(FILES ${generated_directory}/nsrebuild.bash RENAME nsrebuild
        DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions)
install(FILES ${CMAKE_CURRENT_LIST_DIR}/Containerfile ${CMAKE_CURRENT_LIST_DIR}/device-access.conf
        DESTINATION ${CMAKE_INSTALL_DATADIR}/nsrebuild)
install(FILES ${debian_directory}/lintian-overrides RENAME nsrebuild
        DESTINATION ${CMAKE_INSTALL_DATADIR}/lintian/overrides)
# The documents keep the layout of the repository, so that their relative links resolve.
install(FILES README.md CHANGELOG.md CONTRIBUTING.md LICENSE TYPE DOC)
install(DIRECTORY docs journal TYPE DOC)
install(TARGETS cls_nsrebuild DESTINATION lib/${CMAKE_LIBRARY_ARCHITECTURE}/rados-classes
        COMPONENT nsrebuild-osd-class)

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
  install(DIRECTORY ${generated_directory}/licenses DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/${package}
          COMPONENT ${package})
endforeach()

set(description "nsrebuild recovers a filesystem whose MDS journals or directory objects are
lost, from the backtraces of its objects. This package has the command and
the systemd unit of the agent that runs on each storage server.")
set(CPACK_DEBIAN_NSREBUILD_DESCRIPTION "rebuilds the directory tree of a damaged CephFS filesystem\n${description}")
# `mount` needs fuse3. osdmaptool from ceph-base saves one monitor command per PG, but has large dependencies.
set(CPACK_DEBIAN_NSREBUILD_PACKAGE_RECOMMENDS fuse3)
set(CPACK_DEBIAN_NSREBUILD_PACKAGE_SUGGESTS "ceph-base, ceph-common, nsrebuild-osd-class")
set(CPACK_DEBIAN_NSREBUILD_PACKAGE_CONTROL_EXTRA
    ${debian_directory}/postinst ${debian_directory}/prerm ${debian_directory}/postrm)

set(CPACK_DEBIAN_NSREBUILD-OSD-CLASS_DESCRIPTION "Ceph object class that speeds up the scan of nsrebuild
The class lists and decodes objects inside the OSD. It is optional, and
disables itself in a build of ceph-osd that it was not tested with.")
set(CPACK_DEBIAN_NSREBUILD-OSD-CLASS_PACKAGE_DEPENDS ceph-osd)

set(CPACK_RPM_FILE_NAME RPM-DEFAULT)
set(CPACK_RPM_COMPRESSION_TYPE gzip)
set(CPACK_RPM_PACKAGE_SUMMARY "Rebuilds the directory tree of a damaged CephFS filesystem")
set(CPACK_RPM_PACKAGE_DESCRIPTION "${description}")
set(CPACK_RPM_PACKAGE_VENDOR "nsrebuild maintainers")
set(CPACK_RPM_PACKAGE_GROUP "System Environment/Base")
set(CPACK_RPM_PACKAGE_LICENSE
    "Apache-2.0 AND LGPL-2.1-only AND MIT AND BSD-2-Clause AND BSD-3-Clause AND BSL-1.0 AND bzip2-1.0.6 AND Zlib")
set(CPACK_RPM_PACKAGE_RELOCATABLE OFF)
set(CPACK_RPM_POST_INSTALL_SCRIPT_FILE ${CMAKE_CURRENT_LIST_DIR}/rpm/post)
set(CPACK_RPM_PRE_UNINSTALL_SCRIPT_FILE ${CMAKE_CURRENT_LIST_DIR}/rpm/preun)
# rpmbuild would strip the program again, and the packages would then have different files.
set(CPACK_RPM_SPEC_INSTALL_POST /bin/true)
set(CPACK_RPM_SPEC_MORE_DEFINE "%define _build_id_links none")
# Other packages own these directories.
set(CPACK_RPM_EXCLUDE_FROM_AUTO_FILELIST_ADDITION /usr/lib/systemd /usr/lib/systemd/system /usr/share/man
    /usr/share/man/man8 /usr/share/bash-completion /usr/share/bash-completion/completions
    /usr/share/lintian /usr/share/lintian/overrides)
include(CPack)

file(GLOB_RECURSE packaged_sources CONFIGURE_DEPENDS docs/* journal/* packaging/*)
add_custom_command(OUTPUT packages.stamp
  COMMAND ${CMAKE_CURRENT_LIST_DIR}/build-packages ${PROJECT_VERSION}
  COMMAND ${CMAKE_COMMAND} -E touch packages.stamp
  DEPENDS nsrebuild cls_nsrebuild ${generated_files} ${packaged_sources} README.md CHANGELOG.md CONTRIBUTING.md LICENSE)
add_custom_target(packages DEPENDS packages.stamp)
add_dependencies(packages installed-files)
