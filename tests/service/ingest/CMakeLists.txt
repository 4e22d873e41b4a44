find_package(fmt REQUIRED)
holdfast_test(holdfast_ingest holdfast_known_kit holdfast_rtmp fmt::fmt PkgConfig::srt)
