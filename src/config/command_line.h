// The settings of the daemon and the agent. Each is declared once, as a flag; in the file that --config
// names, it is the key of the same name with underscores. A flag overrides the file.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace cotime::config {

// Adds --config and --version, then parses. False if it only printed help or the version.
// Throws BadInput, with the file and line where there is one.
[[nodiscard]] bool parse_settings(CLI::App& app, int argc, const char* const* argv);

// --sleep-hook pre|post, which is no key.
void add_sleep_hook(CLI::App& app, std::string& stage);

// Like CLI::Range, but it refuses "nan" too.
[[nodiscard]] CLI::Validator between(double least, double most);

[[nodiscard]] CLI::Validator word_or(const std::string& word, const CLI::Validator& other);

// A transform for whole numbers, which CLI11 would read as octal after a leading zero.
[[nodiscard]] CLI::Validator decimal();

[[nodiscard]] CLI::Validator one_of(const std::vector<std::string>& words);

// For a path. An empty one is usually a shell variable that was never set, and would mean the working folder.
[[nodiscard]] inline CLI::Validator not_empty() {
  return {[](const std::string& text) { return std::string(text.empty() ? "must not be empty" : ""); }, ""};
}

}  // namespace cotime::config
