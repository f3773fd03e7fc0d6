cotime_test(scenario cotime_sim_oscillator)
target_compile_definitions(scenario_test PRIVATE COTIME_SCENARIOS="${PROJECT_SOURCE_DIR}/scenarios")
