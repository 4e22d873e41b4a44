find_package(Boost 1.81 REQUIRED CONFIG)
find_package(nlohmann_json REQUIRED)
holdfast_library(holdfast_campus holdfast_control_link holdfast_fetch holdfast_pool holdfast_server holdfast_srt
  holdfast_ts holdfast_whip PRIVATE holdfast_rtmp holdfast_timetable Boost::headers nlohmann_json::nlohmann_json)
