#include "common/config/command_line.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <cctype>
#include <cstdio>
#include <map>
#include <sstream>

#include "common/base/errors.h"
#include "common/config/toml_file.h"

namespace cotime::config {
namespace {

namespace fs = std::filesystem;
using Keys = std::map<std::string, CLI::Option*>;

constexpr const char* kPath = "PATH";
constexpr const char* kName = "NAME";

// The fault module is left out: only an explicit flag may load one.
Keys keys_of(CLI::App& app) {
  Keys keys;
  for (CLI::Option* option : app.get_options()) {
    std::string key = option->get_single_name();
    if (key == "help" || key == "version" || key == "config" || key == "sleep-hook" || key == "check-vcpus" ||
        key == "mark-guests" || key == "source-deputy" || key == "standby" || key.starts_with("fault-"))
      continue;
    std::ranges::replace(key, '-', '_');
    keys.emplace(key, option);
  }
  return keys;
}

// The one that wins comes first. Hidden files, and what editors and dpkg leave beside a file, are passed
// over.
std::vector<fs::path> files_of(const fs::path& file) {
  const fs::path folder = fs::path(file).replace_extension(".conf.d");
  std::vector<fs::path> files;
  std::error_code error;
  for (const fs::path& entry : fs::directory_iterator(folder, error)) {
    const std::string extension = boost::to_lower_copy(entry.extension().string());
    if ((extension == ".toml" || extension == ".conf") && !entry.filename().string().starts_with('.'))
      files.push_back(entry);
  }
  if (error && error != std::errc::no_such_file_or_directory)
    throw BadInput(fmt::format("{}: {}", folder.string(), error.message()));
  std::ranges::sort(files, std::greater{});
  if (error || exists(symlink_status(file))) files.push_back(file);
  return files;
}

// The main file may be a pipe, since it was asked for by name. A link to /dev/null masks a drop-in.
std::string text_of(const fs::path& file, const Origins& origins) {
  std::error_code error;
  if (file != origins.main_file && fs::is_other(file, error) && fs::canonical(file, error) != "/dev/null")
    throw BadInput(file.string() + ": is not a plain file");
  return read_text(file);
}

// Sets what has no origin yet.
void apply_text(const Keys& keys, const std::string& text, const fs::path& file, Origins& origins) {
  const toml::table document = parse_toml(text, file);
  const Table table(document);
  for (const auto& [key, option] : keys) {
    std::optional<std::string> value;
    if (option->get_expected_max() == 0) {
      if (const auto set = table.boolean(key)) value = fmt::to_string(*set);
    } else if (option->get_type_name() == kName) {
      value = table.as_typed(key, text);
    } else {
      value = option->get_type_name() == kPath ? table.text(key) : table.argument(key);
    }
    if (!value || !origins.by_key.try_emplace(key, table.place_of(key) + ": " + key).second) continue;
    try {
      option->add_result(*value)->run_callback();
    } catch (const CLI::Error& error) {
      // CLI11 begins with the flag, which the file does not have.
      const std::string cause = boost::erase_first_copy(std::string(error.what()), option->get_name() + ": ");
      option->clear();
      throw BadInput(fmt::format("{} {}", origins.by_key.extract(key).mapped(), cause));
    }
  }

  // Last, so that whoever salvages the file has had every key that it knows.
  std::vector<std::string_view> names;
  names.reserve(keys.size());
  for (const auto& entry : keys) names.emplace_back(entry.first);
  table.allow_only(names);
}

// Returns whether the work was done.
bool note_fault(std::vector<std::string>& faults, const std::function<void()>& work) try {
  work();
  return true;
} catch (const std::runtime_error& error) {
  faults.emplace_back(error.what());
  return false;
}

void salvage_files(const Keys& keys, Origins& origins) {
  std::vector<fs::path> files{origins.main_file};
  note_fault(origins.faults, [&] { files = files_of(origins.main_file); });
  for (const fs::path& file : files) {
    std::string text;
    const auto apply = [&] { apply_text(keys, text, file, origins); };
    if (!note_fault(origins.faults, [&] { text = text_of(file, origins); }) ||
        note_fault(origins.faults, apply))
      continue;
    std::vector<std::string> repeated;
    for (std::istringstream lines{text}; std::getline(lines, text); repeated.clear()) {
      text += '\n';  // A carriage return cannot end a document.
      note_fault(repeated, apply);
    }
  }
}

bool runs_as_hook(const CLI::App& app) {
  constexpr std::array kFlags{"--sleep-hook", "--check-vcpus", "--mark-guests"};
  return std::ranges::any_of(kFlags, [&app](const char* flag) {
    const CLI::Option* option = app.get_option_no_throw(flag);
    return option != nullptr && option->count() > 0;
  });
}

}  // namespace

int Origins::report_faults(const char* program) const {
  for (const std::string& fault : faults)
    static_cast<void>(std::fprintf(stderr, "%s: %s\n", program, fault.c_str()));
  return faults.empty() ? kExitFine : kExitBadInput;
}

void Origins::refuse(const std::string& key, const std::string& cause) const {
  throw BadInput(by_key.at(key) + " " + cause);
}

void Origins::check(const std::string& key, const std::function<void()>& work) const try {
  if (by_key.contains(key)) work();
} catch (const BadInput& error) {
  refuse(key, fmt::format("cannot be used: {}", error.what()));
}

std::optional<Origins> parse_settings(CLI::App& app, int argc, const char* const* argv) {
  fs::path file;
  app.add_option("--config", file,
                 "NAME.toml, whose keys are these flags with underscores; then the files in NAME.conf.d")
      ->check(not_empty());
  app.set_version_flag("--version", COTIME_VERSION);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& request) {
    app.exit(request);
    return std::nullopt;
  } catch (const CLI::Error& error) {
    throw BadInput(fmt::format("{} (see --help)", error.what()));
  }
  const Keys keys = keys_of(app);
  Origins origins{.main_file = file};
  for (const auto& [key, option] : keys) {
    if (option->count() > 0) origins.by_key[key] = option->get_name();
  }
  if (file.empty()) return origins;
  if (runs_as_hook(app)) {
    salvage_files(keys, origins);
  } else {
    for (const fs::path& each : files_of(file)) apply_text(keys, text_of(each, origins), each, origins);
  }
  return origins;
}

fs::path path_in_settings(const fs::path& file, const std::string& key) {
  CLI::App app;
  fs::path path;
  Origins origins{.main_file = file};
  salvage_files({{key, add_path(app, "--" + key, path, "")}}, origins);
  return path;
}

CLI::Option* add_path(CLI::App& app, const std::string& flag, fs::path& path, const std::string& help) {
  const auto literal = [](const std::string& text) {
    return text.starts_with('~') || text.starts_with('$')
               ? fmt::format("{:?} needs a shell to expand it; write the whole path", text)
               : std::string{};
  };
  CLI::Option* option = app.add_option(flag, path, help)->type_name(kPath)->check(literal);
  return path.empty() ? option : option->check(not_empty());
}

CLI::Option* add_name(CLI::App& app, const std::string& flag, std::string& name, const std::string& help) {
  return app.add_option(flag, name, help)->type_name(kName);
}

void require_folder(const fs::path& path) {
  std::error_code error;
  const fs::file_status found = fs::status(path, error);
  if (error == std::errc::not_a_directory || (exists(found) && !is_directory(found)))
    throw BadInput(path.string() + " is not a folder");
}

void require_file(const fs::path& path) {
  std::error_code error;
  if (fs::is_directory(path, error)) error = std::make_error_code(std::errc::is_a_directory);
  if (error) throw BadInput(fmt::format("{}: {}", path.string(), error.message()));
}

void add_sleep_hook(CLI::App& app, std::string& stage) {
  app.add_option("--sleep-hook", stage, "For systemd-sleep: say that a suspend begins or is over, and exit")
      ->check(one_of({"pre", "post"}));
}

CLI::Validator between(double least, double most) {
  const std::string range = fmt::format("{} to {}", least, most);
  const auto check = [=](const std::string& text) {
    double value = 0;
    const bool fits = CLI::detail::lexical_cast(text, value) && value >= least && value <= most;
    return fits ? std::string{} : fmt::format("{:?} is not a number from {}", text, range);
  };
  return {check, range};
}

CLI::Validator word_or(const std::string& word, const CLI::Validator& other) {
  const auto check = [=](std::string& text) {
    const std::string refusal = text == word ? "" : other(text);
    return refusal.empty() ? refusal : fmt::format("{}, or {}", refusal, word);
  };
  return {check, fmt::format("{}|{}", word, other.get_description())};
}

CLI::Validator decimal() {
  const auto drop_leading_zeros = [](std::string& text) {
    const std::size_t first = std::min(text.find_first_not_of(" \t+-"), text.size());
    while (text[first] == '0' && std::isdigit(static_cast<unsigned char>(text[first + 1])) != 0)
      text.erase(first, 1);
    return std::string{};
  };
  return {drop_leading_zeros, ""};
}

CLI::Validator one_of(const std::vector<std::string>& words) {
  const auto check = [=](const std::string& text) {
    const bool known = std::ranges::find(words, text) != words.end();
    return known ? std::string{} : fmt::format("{:?} is not one of {}", text, fmt::join(words, ", "));
  };
  return {check, fmt::to_string(fmt::join(words, "|"))};
}

}  // namespace cotime::config
