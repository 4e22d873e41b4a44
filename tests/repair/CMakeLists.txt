find_package(rapidcheck REQUIRED)
holdfast_test(holdfast_repair rapidcheck)
