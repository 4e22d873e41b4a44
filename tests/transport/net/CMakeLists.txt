holdfast_test(holdfast_net)
