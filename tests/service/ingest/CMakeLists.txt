find_package(fmt REQUIRED)
holdfast_test(holdfast_ingest holdfast_known_kit fmt::fmt PkgConfig::srt)
