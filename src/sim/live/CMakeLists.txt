cotime_library(sim_live
  cotime::cotime
  cotime_ptp
  cotime_sim_injection
  cotime_sim_judge
  cotime_sim_oscillator
  fmt::fmt
  nlohmann_json::nlohmann_json
)
cotime_unity(cotime_sim_live EXCEPT actuator.cpp readers.cpp recorder.cpp senders.cpp)
