// The values of `cotime run`'s options. Each throws BadInput, which names the option.
#pragma once

#include <cstdint>
#include <string>

namespace cotime::cli {

// In ns. Takes "1ms", "250 us", "0.5e-3s" or "4kHz". Only zero needs no unit.
[[nodiscard]] std::int64_t parse_length(const char* option, const std::string& text);

// Takes "TERM", "sigusr1", "RTMIN+2" or "15".
[[nodiscard]] int parse_signal(const char* option, const std::string& text);

[[nodiscard]] int parse_timescale(const char* option, const std::string& text);

}  // namespace cotime::cli
