cotime_test(control cotime_control)
