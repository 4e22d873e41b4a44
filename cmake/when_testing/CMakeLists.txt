# ctest reads a folder's scripts before its tests, and its subfolders after them. So the script gets this subfolder.
set_property(DIRECTORY PROPERTY TEST_INCLUDE_FILES ${script})
