#include "vm/definition_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <cstdio>

#include "base/errors.h"
#include "platform/file_facts.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostBytes = std::size_t{10} << 20;  // As for virsh.

}  // namespace

Definition read_definition(const fs::path& file) {
  const platform::Descriptor input{file == "-" ? ::dup(STDIN_FILENO)
                                               : ::open(file.c_str(), O_RDONLY | O_CLOEXEC)};
  std::string text;
  std::array<char, 65536> piece{};
  ssize_t length = -1;
  while (input.get() >= 0 && (length = ::read(input.get(), piece.data(), piece.size())) > 0) {
    text.append(piece.data(), static_cast<std::size_t>(length));
    if (text.size() > kMostBytes) throw BadInput("it has more than 10 MiB, which libvirt does not take");
  }
  if (length < 0) throw BadInput(std::generic_category().message(errno));
  return Definition(text);
}

void write_definition(const fs::path& file, const Definition& definition) {
  const std::string& text = definition.xml();
  if (file == "-") {
    fmt::print("{}", text);
    if (std::fflush(stdout) != 0) throw_errno("cannot write the definition");
    return;
  }
  const struct stat facts = platform::facts_of(file);
  if (!S_ISREG(facts.st_mode))
    throw BadInput("it is not a file that can be rewritten. Give - for standard input and output");
  const fs::path target = fs::canonical(file);
  std::string draft = target.string() + ".XXXXXX";
  const platform::Descriptor output{::mkostemp(draft.data(), O_CLOEXEC)};
  if (output.get() >= 0 && ::write(output.get(), text.data(), text.size()) == std::ssize(text) &&
      ::fchown(output.get(), facts.st_uid, facts.st_gid) == 0 && ::fchmod(output.get(), facts.st_mode) == 0 &&
      ::fsync(output.get()) == 0 && ::rename(draft.c_str(), target.c_str()) == 0)
    return;
  const int cause = errno;
  if (output.get() >= 0) ::unlink(draft.c_str());
  throw std::system_error(cause, std::generic_category(), "cannot rewrite " + target.string());
}

}  // namespace cotime::vm
