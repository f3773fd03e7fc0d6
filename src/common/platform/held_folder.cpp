#include "common/platform/held_folder.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "common/base/errors.h"
#include "common/platform/file_facts.h"
#include "common/platform/whole_file.h"

namespace cotime::platform {
namespace {

namespace fs = std::filesystem;

bool needs_holding() { return ::geteuid() == 0 && ::access("/proc/self/fd", X_OK) == 0; }

// Such a link leads to a thing, whatever its text says.
bool is_in_proc(const Descriptor& link) {
  struct statfs system{};
  return ::fstatfs(link.get(), &system) == 0 && system.f_type == PROC_SUPER_MAGIC;
}

bool is_open_to_others(const struct stat& folder) { return (folder.st_mode & (S_IWGRP | S_IWOTH)) != 0; }

bool exposes(const struct stat& step) {
  return step.st_uid != 0 ||
         (S_ISDIR(step.st_mode) && is_open_to_others(step) && (step.st_mode & S_ISVTX) == 0);
}

class Walk {
 public:
  explicit Walk(fs::path goal) : goal_(std::move(goal)) { follow(fs::absolute(goal_ / ".")); }

  [[nodiscard]] Descriptor take() { return std::move(place_); }

  // The folder, if a lesser user has a say in it or in the way to it.
  [[nodiscard]] Descriptor take_if_exposed() {
    return exposed_ || is_open_to_others(facts_of(place_)) ? std::move(place_) : Descriptor{};
  }

 private:
  [[nodiscard]] Descriptor open(const fs::path& name, int flags) const {
    Descriptor next{::openat(place_.get(), name.c_str(), O_PATH | O_CLOEXEC | flags)};
    if (next.get() < 0) throw_errno("cannot open " + goal_.string());
    return next;
  }

  void follow(const fs::path& path) {
    for (const fs::path& name : path) {
      if (!name.empty()) step(name);
    }
  }

  void step(const fs::path& name) {
    Descriptor next = open(name, O_NOFOLLOW);
    const struct stat facts = facts_of(next);
    exposed_ |= exposes(facts);
    if (!S_ISLNK(facts.st_mode)) {
      place_ = std::move(next);
    } else if (is_in_proc(next)) {
      place_ = open(name, 0);
    } else if (facts.st_uid == 0) {
      follow(text_of(next));
    } else {
      place_ = open(name, 0);
      if (facts_of(place_).st_uid != facts.st_uid)
        throw BadInput(goal_.string() + " goes by another user's link to a folder that is not that user's");
    }
  }

  [[nodiscard]] fs::path text_of(const Descriptor& link) {
    constexpr int kMostLinks = 40;  // As in the kernel.
    std::array<char, PATH_MAX> text{};
    errno = ELOOP;
    if (++links_ > kMostLinks || ::readlinkat(link.get(), "", text.data(), text.size() - 1) < 0)
      throw_errno("cannot open " + goal_.string());
    return text.data();
  }

  fs::path goal_;
  Descriptor place_;
  int links_ = 0;
  bool exposed_ = false;
};

// The usual case, in one call for each name. No lesser user can swap a name that has passed, so none is held.
bool is_roots_alone(const fs::path& folder) {
  fs::path way;
  struct stat facts{};
  for (const fs::path& name : fs::absolute(folder / ".")) {
    way /= name;
    if (::lstat(way.c_str(), &facts) != 0 || !S_ISDIR(facts.st_mode) || exposes(facts)) return false;
  }
  return !is_open_to_others(facts);
}

// Only links need a walk, and the kernel can tell in one call that there are none.
Descriptor hold(const fs::path& folder) {
  const fs::path whole = fs::absolute(folder / ".");
  const open_how how{.flags = O_PATH | O_DIRECTORY | O_CLOEXEC, .resolve = RESOLVE_NO_SYMLINKS};
  Descriptor direct{static_cast<int>(::syscall(SYS_openat2, AT_FDCWD, whole.c_str(), &how, sizeof how))};
  return direct.get() >= 0 ? std::move(direct) : Walk(folder).take();
}

}  // namespace

void in_held_folder(const fs::path& entry, const std::function<void(const fs::path&)>& work) {
  if (!needs_holding()) return work(entry);
  const Descriptor folder = hold(entry.parent_path());
  const fs::path held = path_of(folder);
  try {
    work(held / entry.filename());
  } catch (const std::system_error& error) {
    // The message should have the name that the user knows. The error's own text is added again.
    std::string what = error.what();
    const std::size_t name = what.find(held.native());
    if (name == std::string::npos) throw;
    throw std::system_error(error.code(), what.substr(0, name) + entry.string());
  }
}

HeldFolder::HeldFolder(const fs::path& folder) : folder_(folder) {
  if (::geteuid() == 0 && !is_roots_alone(folder) && needs_holding()) place_ = Walk(folder).take_if_exposed();
}

fs::path HeldFolder::entry(const fs::path& path) const {
  return exposed() ? path_of(place_) / "." / path.filename() : path;
}

fs::path HeldFolder::plain_file(const fs::path& path) {
  if (!exposed()) return entry(path);
  Descriptor file{::open(entry(path).c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC)};
  if (file.get() < 0 && errno == ENOENT) return {};
  if (file.get() < 0) throw_errno("cannot open " + path.string());
  const struct stat facts = facts_of(file);
  if (!S_ISREG(facts.st_mode) || (facts.st_nlink > 1 && facts.st_uid != facts_of(place_).st_uid)) return {};
  return path_of(files_.emplace_back(std::move(file)));
}

std::string HeldFolder::explain(std::string message) const {
  if (!exposed()) return message;
  const std::string held = (path_of(place_) / ".").native();
  if (const std::size_t at = message.find(held); at != std::string::npos)
    message.replace(at, held.size(), folder_.native());
  return message;
}

void set_socket_mode(const fs::path& socket, mode_t mode) {
  if (!needs_holding()) return fs::permissions(socket, static_cast<fs::perms>(mode));
  const auto found = Descriptor::open(socket, O_PATH | O_NOFOLLOW);
  const struct stat facts = facts_of(found);
  errno = ENOTSOCK;
  if (!S_ISSOCK(facts.st_mode) || facts.st_nlink != 1 || ::chmod(path_of(found).c_str(), mode) != 0)
    throw_errno("cannot set the mode of " + socket.string());
}

std::string read_in_held_folder(const fs::path& file, std::size_t most_bytes) {
  HeldFolder folder{file.parent_path()};
  return read_up_to(Descriptor::open(folder.plain_file(file), O_RDONLY), most_bytes, file);
}

fs::path honest_path(const fs::path& folder) {
  const fs::path whole = (fs::absolute(folder) / "entry").parent_path();
  if (!needs_holding()) return weakly_canonical(whole / "entry").parent_path();
  try {
    return fs::read_symlink(path_of(hold(whole)));
  } catch (const std::system_error&) {
    if (!whole.has_relative_path()) throw;
    return ((honest_path(whole.parent_path()) / whole.filename() / "entry").lexically_normal()).parent_path();
  }
}

void create_folders(const fs::path& folder, const std::function<void(const fs::path&)>& made_in) {
  if (folder.empty() || fs::exists(folder)) return;
  create_folders(folder.parent_path(), made_in);
  if (!folder.has_filename()) return;
  in_held_folder(fs::absolute(folder), [&](const fs::path& held) {
    if (::mkdir(held.c_str(), 0777) != 0 && errno != EEXIST) throw_errno("cannot create " + folder.string());
    if (made_in) made_in(held.parent_path());
  });
}

void write_in_held_folder(const fs::path& file, std::string_view bytes) {
  in_held_folder(file, [&](const fs::path& held) {
    const auto opened = Descriptor::open(held, O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK, 0644);
    const struct stat facts = facts_of(opened);
    if (!S_ISREG(facts.st_mode) || facts.st_nlink != 1 || ::ftruncate(opened.get(), 0) != 0 ||
        ::write(opened.get(), bytes.data(), bytes.size()) != std::ssize(bytes))
      throw std::runtime_error("cannot write " + file.string());
  });
}

}  // namespace cotime::platform
