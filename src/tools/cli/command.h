// How a command declares its arguments. It hides CLI11, which is slow to compile, from every other file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace CLI {  // NOLINT(readability-identifier-naming): the library's own.
class App;
}

namespace cotime::cli {

class Command {
 public:
  // Returns the exit code, or throws as common/base/errors.h describes.
  using Body = std::function<int()>;

  // Lets `declare` add the commands, then runs the one that the arguments name.
  static int main(int argc, char** argv, const std::function<void(Command&)>& declare);

  [[nodiscard]] Command subcommand(const std::string& name, const std::string& help);

  // A place for the parsed values, which lives until the body has returned.
  template <class Arguments>
  [[nodiscard]] Arguments& arguments() {
    auto kept = std::make_shared<Arguments>();
    program_->kept.push_back(kept);
    return *kept;
  }

  // T is std::string, std::filesystem::path, std::int64_t or double, or a vector of paths for an option that
  // may be repeated, or a vector of strings for a list of words. A name without dashes is positional. What
  // `value` holds now is the default.
  template <class T>
  Command& option(const std::string& name, T& value, const std::string& help);
  Command& required();  // The option that was declared last.
  Command& seconds(const std::string& name, double& value, double least, double most,
                   const std::string& help);
  Command& flag(const std::string& name, bool& value, const std::string& help);
  // Every word from the first that is no option, or from "--", exactly as it was typed.
  Command& rest(const std::string& name, std::vector<std::string>& words, const std::string& help);

  // The options that many commands share.
  Command& json(bool& value);
  Command& clock(std::filesystem::path& page);      // Defaults to $COTIME_CLOCK, else /run/cotime/clock.
  Command& regions(std::filesystem::path& folder);  // Defaults to the daemon's default.
  Command& connect(std::string& uri);               // libvirt's.

  // Once the arguments are parsed: whether the user typed this option.
  [[nodiscard]] bool given(const std::string& name) const;

  void runs(Body body);

 private:
  struct Program {
    std::vector<std::shared_ptr<void>> kept;
    Body chosen;
  };

  Command(CLI::App& app, Program& program) : app_(&app), program_(&program) {}

  CLI::App* app_;
  Program* program_;
};

}  // namespace cotime::cli
