cotime_test(control cotime_control)
target_compile_definitions(control_test PRIVATE BOOST_ASIO_DISABLE_FENCED_BLOCK)  # As in the library.
cotime_pytest(sockets long PROCESSORS 3 WAITS)
