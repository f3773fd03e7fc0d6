cotime_test(vm cotime_vm)
