#include "common/platform/whole_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "common/base/errors.h"
#include "common/base/random.h"
#include "common/platform/held_folder.h"

namespace cotime::platform {

std::string read_up_to(const Descriptor& file, std::size_t most, const std::string& name) {
  std::string bytes;
  for (std::array<char, 4096> piece{}; bytes.size() < most;) {
    const ssize_t count = ::read(file.get(), piece.data(), std::min(piece.size(), most - bytes.size()));
    if (count < 0) throw_errno("cannot read " + name);
    if (count == 0) break;
    bytes.append(piece.data(), static_cast<std::size_t>(count));
  }
  return bytes;
}

void replace_file(const std::filesystem::path& path, std::string_view bytes, mode_t mode,
                  const std::function<bool(int draft)>& finish) {
  in_held_folder(path, [&](const std::filesystem::path& held) {
    const auto name =
        held.parent_path() / ('.' + held.filename().string() + '.' + std::to_string(random_word() >> 32U));
    Descriptor draft{::open(name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
    if (draft.get() < 0) throw_errno("cannot write " + path.string());
    errno = ENOSPC;  // What a short write means.
    if (::write(draft.get(), bytes.data(), bytes.size()) == std::ssize(bytes) &&
        ::fchmod(draft.get(), mode) == 0 && (!finish || finish(draft.get()))) {
      draft = {};  // Or it would pass for a file that is still being written.
      if (::rename(name.c_str(), held.c_str()) == 0) return;
    }
    const int cause = errno;
    ::unlink(name.c_str());
    throw std::system_error(cause, std::generic_category(), "cannot write " + path.string());
  });
}

}  // namespace cotime::platform
