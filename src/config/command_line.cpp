#include "config/command_line.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/erase.hpp>
#include <cctype>
#include <map>

#include "base/errors.h"
#include "config/toml_file.h"

namespace cotime::config {
namespace {

// The fault module is left out: only an explicit flag may load one.
std::map<std::string, CLI::Option*> keys_of(CLI::App& app) {
  std::map<std::string, CLI::Option*> keys;
  for (CLI::Option* option : app.get_options()) {
    std::string key = option->get_single_name();
    if (key == "help" || key == "version" || key == "config" || key == "sleep-hook" ||
        key.starts_with("fault-"))
      continue;
    std::ranges::replace(key, '-', '_');
    keys.emplace(key, option);
  }
  return keys;
}

void apply_file(CLI::App& app, const std::string& file) {
  const toml::table document = parse_toml(read_text(file), file);
  const Table table(document);
  const auto keys = keys_of(app);
  std::vector<std::string_view> names;
  names.reserve(keys.size());
  for (const auto& entry : keys) names.emplace_back(entry.first);
  table.allow_only(names);

  for (const auto& [key, option] : keys) {
    if (option->get_expected_max() == 0) static_cast<void>(table.boolean(key));  // A flag.
    const auto value = table.argument(key);
    if (!value || option->count() > 0) continue;
    try {
      option->add_result(*value)->run_callback();
    } catch (const CLI::Error& error) {
      // CLI11 begins with the flag, which the file does not have.
      table.refuse(key, boost::erase_first_copy(std::string(error.what()), option->get_name() + ": "));
    }
  }
}

}  // namespace

bool parse_settings(CLI::App& app, int argc, const char* const* argv) {
  std::string file;
  app.add_option("--config", file, "A TOML file whose keys are these flags, with underscores")
      ->check(not_empty());
  app.set_version_flag("--version", COTIME_VERSION);
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& request) {
    app.exit(request);
    return false;
  } catch (const CLI::Error& error) {
    throw BadInput(fmt::format("{} (see --help)", error.what()));
  }
  if (!file.empty()) apply_file(app, file);
  return true;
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
