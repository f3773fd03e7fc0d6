// The settings of the daemon and the agent. Each is declared once, as a flag; in a file, it is the key of the
// same name with underscores. --config DIR/NAME.toml reads that file, and then the drop-in files in
// DIR/NAME.conf.d in the order of their names. A later file overrides an earlier one, and a flag all of them.
// Either the file or the folder must exist.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace cotime::config {

// Where each setting was given, for the checks that need other settings or the machine.
struct Origins {
  std::map<std::string, std::string> by_key;  // "FILE:LINE: KEY", or the flag.
  std::filesystem::path main_file;
  std::vector<std::string> faults;  // Those that a hook has read past.

  // Prints them to the standard error, and returns an exit code.
  [[nodiscard]] int report_faults(const char* program) const;

  [[noreturn]] void refuse(const std::string& key, const std::string& cause) const;
  // If the key was given, runs `work`, and refuses the key with whatever BadInput that throws.
  void check(const std::string& key, const std::function<void()>& work) const;
};

// Adds --config and --version, then parses. Empty if it only printed help or the version.
// Throws BadInput, with the file and line where there is one. But a hook must do its work whatever is in the
// files, since the suspend or the new vCPU goes ahead anyway. It gets every line that makes sense, and the
// faults.
[[nodiscard]] std::optional<Origins> parse_settings(CLI::App& app, int argc, const char* const* argv);

// The path that these settings give for `key`, read as a hook reads it. Empty if they give none.
[[nodiscard]] std::filesystem::path path_in_settings(const std::filesystem::path& file,
                                                     const std::string& key);

// A file or a folder. It may be empty only if its default is.
CLI::Option* add_path(CLI::App& app, const std::string& flag, std::filesystem::path& path,
                      const std::string& help);

// Adds a setting whose value is a name. In a file it is taken as it was typed, even if that looks like a
// number.
CLI::Option* add_name(CLI::App& app, const std::string& flag, std::string& name, const std::string& help);

// Throws BadInput if the path exists and is not a folder, or lies under something that is not.
void require_folder(const std::filesystem::path& path);
// Throws BadInput if there is nothing at the path, or a folder.
void require_file(const std::filesystem::path& path);

// --sleep-hook pre|post, which is no key.
void add_sleep_hook(CLI::App& app, std::string& stage);

// Like CLI::Range, but it refuses "nan" too.
[[nodiscard]] CLI::Validator between(double least, double most);

[[nodiscard]] CLI::Validator word_or(const std::string& word, const CLI::Validator& other);

// A transform for whole numbers, which CLI11 would read as octal after a leading zero.
[[nodiscard]] CLI::Validator decimal();

[[nodiscard]] CLI::Validator one_of(const std::vector<std::string>& words);

// Refuses an empty path. That is usually a shell variable that was never set, and would mean the working
// folder.
[[nodiscard]] inline CLI::Validator not_empty() {
  return {[](const std::string& text) { return std::string(text.empty() ? "must not be empty" : ""); }, ""};
}

}  // namespace cotime::config
