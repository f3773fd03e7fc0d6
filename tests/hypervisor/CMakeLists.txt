cotime_test(hypervisor cotime_vm)
target_compile_definitions(hypervisor_test PRIVATE FIXTURES="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")

cotime_test_module(kvm_stand_in kvm_stand_in.cpp)
