#include "hypervisor/definition_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/limits.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>

#include "common/base/errors.h"
#include "common/platform/file_facts.h"
#include "common/platform/whole_file.h"

namespace cotime::vm {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMostBytes = std::size_t{10} << 20;  // As for virsh.

// Its access control list and its SELinux label are among them. False, with errno set, if one is not kept.
bool copy_attributes(const fs::path& from, int to) {
  std::string names(XATTR_LIST_MAX, '\0');
  const ssize_t length = ::listxattr(from.c_str(), names.data(), names.size());
  if (length < 0) return errno == ENOTSUP;
  // A new file gets its folder's default list.
  if (::fremovexattr(to, "system.posix_acl_access") != 0 && errno != ENODATA && errno != ENOTSUP)
    return false;
  std::string value(XATTR_SIZE_MAX, '\0');
  for (const char* name = names.data(); name < names.data() + length; name += std::strlen(name) + 1) {
    if (const std::string_view key = name; key == "security.ima" || key == "security.evm")
      continue;  // They are hashes of the old text.
    const ssize_t size = ::getxattr(from.c_str(), name, value.data(), value.size());
    if (size < 0 || ::fsetxattr(to, name, value.data(), static_cast<std::size_t>(size), 0) != 0) return false;
  }
  return true;
}

}  // namespace

Definition read_definition(const fs::path& file) try {
  const auto input =
      file == "-" ? platform::Descriptor{::dup(STDIN_FILENO)} : platform::Descriptor::open(file, O_RDONLY);
  const std::string text = platform::read_up_to(input, kMostBytes + 1, file);
  if (text.size() > kMostBytes) throw BadInput("it has more than 10 MiB, which libvirt does not take");
  return Definition(text);
} catch (const std::system_error& error) {
  throw BadInput(error.code().message());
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
  // A rename would part it from its other names, and writing over it could be cut off halfway.
  if (facts.st_nlink > 1) {
    throw BadInput(
        "it has another hard link, so it cannot be replaced in one step. Use a copy, or give - for standard "
        "input and output");
  }
  const fs::path target = fs::canonical(file);
  platform::replace_file(target, text, 0600, [&](int draft) {
    return ::fchown(draft, facts.st_uid, facts.st_gid) == 0 && copy_attributes(target, draft) &&
           ::fchmod(draft, facts.st_mode) == 0 && ::fsync(draft) == 0;
  });
}

}  // namespace cotime::vm
