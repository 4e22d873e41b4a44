find_package(fmt REQUIRED)
holdfast_test(holdfast_ingest fmt::fmt PkgConfig::srt)
