find_package(rapidcheck REQUIRED)
holdfast_test(holdfast_core_kit rapidcheck)
