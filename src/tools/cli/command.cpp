#include "tools/cli/command.h"

#include <CLI/CLI.hpp>
#include <cstdlib>
#include <iostream>

#include "common/base/default_paths.h"
#include "common/base/errors.h"
#include "common/config/command_line.h"
#include "protocol/regions/regions.h"

namespace cotime::cli {

int Command::main(int argc, char** argv, const std::function<void(Command&)>& declare) {
  CLI::App app("The operator's tool for cotime, which keeps a host's guests within 1 us of its clock.",
               "cotime");
  app.set_version_flag("--version", "cotime " COTIME_VERSION);
  Program program;
  Command root(app, program);
  declare(root);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kExitFine : kExitBadInput;
  }
  if (program.chosen) return program.chosen();
  std::cerr << app.help();
  return kExitBadInput;
}

Command Command::subcommand(const std::string& name, const std::string& help) {
  app_->require_subcommand(0, 1);
  return {*app_->add_subcommand(name, help), *program_};
}

template <class T>
Command& Command::option(const std::string& name, T& value, const std::string& help) {
  CLI::Option* option = app_->add_option(name, value, help);
  if constexpr (std::is_same_v<T, std::filesystem::path>) option->check(config::not_empty());
  if constexpr (std::is_same_v<T, std::vector<std::filesystem::path>>)
    option->check(config::not_empty())->allow_extra_args(false);
  if constexpr (std::is_integral_v<T>) option->transform(config::decimal());
  if (value != T{}) option->capture_default_str();
  return *this;
}

template Command& Command::option(const std::string&, std::string&, const std::string&);
template Command& Command::option(const std::string&, std::filesystem::path&, const std::string&);
template Command& Command::option(const std::string&, std::vector<std::filesystem::path>&,
                                  const std::string&);
template Command& Command::option(const std::string&, std::vector<std::string>&, const std::string&);
template Command& Command::option(const std::string&, std::int64_t&, const std::string&);
template Command& Command::option(const std::string&, double&, const std::string&);

Command& Command::required() {
  app_->get_options().back()->required();
  return *this;
}

Command& Command::seconds(const std::string& name, double& value, double least, double most,
                          const std::string& help) {
  app_->add_option(name, value, help)->check(config::between(least, most))->capture_default_str();
  return *this;
}

Command& Command::flag(const std::string& name, bool& value, const std::string& help) {
  app_->add_flag(name, value, help);
  return *this;
}

Command& Command::rest(const std::string& name, std::vector<std::string>& words, const std::string& help) {
  // Unless the count is fixed, CLI11 takes "[a,b]" for two words, and ends a subcommand at "--".
  const auto keep = [&words](const CLI::results_t& given) { return words = given, true; };
  constexpr int kAll = CLI::detail::expected_max_vector_size;
  app_->positionals_at_end()
      ->add_option(name, keep, help)
      ->expected(kAll, kAll)
      ->allow_extra_args(false)
      ->take_all();
  return *this;
}

Command& Command::json(bool& value) { return flag("--json", value, "Print JSON"); }

Command& Command::clock(std::filesystem::path& page) {
  page = chosen_clock_page();
  return option("--clock", page, "The guest's clock page; $COTIME_CLOCK sets the default");
}

Command& Command::regions(std::filesystem::path& folder) {
  folder = regions::kDefaultRegionFolder;
  return option("--regions", folder, "The host's folder of regions");
}

Command& Command::connect(std::string& uri) {
  return option("--connect", uri, "libvirt's URI; by default $LIBVIRT_DEFAULT_URI, else qemu:///system");
}

bool Command::given(const std::string& name) const { return app_->count(name) > 0; }

void Command::runs(Body body) {
  app_->callback([program = program_, body = std::move(body)] { program->chosen = body; });
}

}  // namespace cotime::cli
