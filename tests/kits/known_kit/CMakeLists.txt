holdfast_library(GTest::gtest GTest::gmock)
