#include "hypervisor/watch.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <nlohmann/json.hpp>

#include "common/base/errors.h"
#include "common/platform/procfs.h"
#include "hypervisor/alias.h"

namespace cotime::vm {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Terms, vouched, may_change_epoch, rate)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Watch, region, file, socket, socket_file, renews, terms,
                                                tsc_hz, launch, root)

Watch Watch::parse(const std::string& argument) { return nlohmann::json::parse(argument).get<Watch>(); }

Watch watch_of(const std::filesystem::path& region, const Devices& devices, const Terms& terms,
               const Places& places) {
  return {.region = region,
          .file = platform::id_of(region),
          .socket = watcher_socket(devices),
          .renews = devices.carrier == regions::Carrier::kNvdimm,
          .terms = terms,
          .root = places.root};
}

// It keeps none of the caller's files, since libvirt, Proxmox and shells all wait for the end of its output.
pid_t start_watcher(Watch watch) {
  const platform::Descriptor listener = listen_at_alias(watch.socket);
  watch.socket_file = platform::id_of(watch.socket);
  std::string program = platform::installed_prefix() / "libexec/cotime/cotime-watch-qemu";
  std::string argument = nlohmann::json(watch).dump();
  const std::array<char*, 3> words{program.data(), argument.data(), nullptr};

  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_adddup2(&files, listener.get(), STDIN_FILENO);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO})
    ::posix_spawn_file_actions_addopen(&files, output, "/dev/null", O_WRONLY, 0);
  ::posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  ::posix_spawn_file_actions_addchdir_np(&files, "/");
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t watcher = 0;
  const int error = ::posix_spawn(&watcher, program.c_str(), &files, &attributes, words.data(), environ);
  ::posix_spawn_file_actions_destroy(&files);
  ::posix_spawnattr_destroy(&attributes);
  if (error == 0) return watcher;
  clear_alias(watch.socket);
  throw std::system_error(error, std::generic_category(), "cannot start " + program);
}

// The mode comes first, while nobody else can put a link in the socket's place.
void give_socket(const Devices& devices, uid_t user, gid_t group) {
  const std::filesystem::path socket = watcher_socket(devices);
  const mode_t mode = group == static_cast<gid_t>(-1) ? 0600 : 0660;
  if (::fchmodat(AT_FDCWD, socket.c_str(), mode, AT_SYMLINK_NOFOLLOW) != 0 ||
      ::lchown(socket.c_str(), user, group) != 0)
    throw_errno("cannot let QEMU connect to " + socket.string());
}

}  // namespace cotime::vm
