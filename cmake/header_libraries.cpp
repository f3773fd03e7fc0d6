// The code of fmt, spdlog and toml++, from their headers, for a program that loads none of them.
// It is compiled with -fkeep-inline-functions, and the linker drops what is not used.
#define FMT_HEADER_ONLY
#define SPDLOG_FMT_EXTERNAL
#define TOML_HEADER_ONLY 0
#define TOML_IMPLEMENTATION

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <toml++/toml.h>

template class spdlog::sinks::base_sink<std::mutex>;
template std::locale fmt::detail::locale_ref::get<std::locale>() const;
