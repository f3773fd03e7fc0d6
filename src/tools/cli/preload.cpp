#include "tools/cli/preload.h"

#include <cotime.h>
#include <dlfcn.h>
#include <elf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "common/base/errors.h"
#include "common/platform/descriptor.h"
#include "common/platform/procfs.h"
#include "common/platform/program.h"
#include "common/platform/whole_file.h"

namespace cotime::cli {
namespace {

std::filesystem::path find_program(const std::string& name) {
  const char* const search = std::getenv("PATH");
  std::istringstream folders(name.find('/') != std::string::npos
                                 ? ":"
                                 : fmt::format("{}:", search != nullptr ? search : "/bin:/usr/bin"));
  for (std::string folder; std::getline(folders, folder, ':');) {
    auto path = std::filesystem::path(folder) / name;
    if (::access(path.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(path)) return path;
  }
  throw BadInput(name + ": no such program, or it may not be executed");
}

template <class Record>
Record record_at(std::istream& file, std::uint64_t offset) {
  Record record{};
  file.clear();
  file.seekg(static_cast<std::streamoff>(offset)).read(reinterpret_cast<char*>(&record), sizeof record);
  return record;
}

// Where the library lies beside libcotime. The static command has libcotime inside it, and no loader to ask.
std::string preloaded_library() {
  Dl_info libcotime{};
  const auto folder = ::dladdr(cotime_strerror(0), &libcotime) != 0  // A constant that lies in it.
                          ? std::filesystem::canonical(libcotime.dli_fname).parent_path()
                          : platform::installed_prefix() / "lib";
  std::string library = folder / "cotime/libcotime-run.so";
  if (::access(library.c_str(), R_OK) != 0) throw_errno("cannot read " + library);
  if (library.find_first_of(" :") != std::string::npos)
    throw std::runtime_error("LD_PRELOAD cannot name a path that has a space or a colon: " + library);
  return library;
}

// What glibc's loader says as it links the program with the library. It runs neither of them.
std::string trial_of(const std::string& loader, const std::filesystem::path& program,
                     const std::string& library) {
  const platform::Descriptor output(::memfd_create("trial", MFD_CLOEXEC));
  if (output.get() < 0) throw_errno("cannot try the program's loader");
  const pid_t child = platform::start_program({loader, "--list", std::filesystem::absolute(program)}, [&] {
    ::dup2(output.get(), STDOUT_FILENO);
    ::dup2(output.get(), STDERR_FILENO);
    ::setenv("LD_PRELOAD", library.c_str(), 1);
  });
  ::waitpid(child, nullptr, 0);
  std::string text(static_cast<std::size_t>(::lseek(output.get(), 0, SEEK_END)), '\0');
  if (::pread(output.get(), text.data(), text.size(), 0) < 0) throw_errno("cannot try the program's loader");
  return text;
}

// Its name does not tell. Homebrew calls it ld.so, and Alpine's gcompat gives its name to a stub for musl.
bool is_glibcs(const std::filesystem::path& loader) {
  constexpr std::size_t kMostBytes = 16 << 20;
  if (std::error_code unreadable; !std::filesystem::is_regular_file(loader, unreadable)) return false;
  const platform::Descriptor file(::open(loader.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  return file.get() >= 0 &&
         platform::read_up_to(file, kMostBytes, loader).find("GLIBC_PRIVATE") != std::string::npos;
}

// The library calls into glibc, and needs about the version that it was built with.
std::string obstacle_in_c_library(const std::filesystem::path& loader, const std::filesystem::path& program) {
  if (!is_glibcs(loader))
    return fmt::format("uses a C library other than glibc, or lacks its loader, {:?}", loader.string());
  const std::string library = preloaded_library();
  std::istringstream lines(trial_of(loader, program, library));
  for (std::string line; std::getline(lines, line);) {
    if (line.ends_with(fmt::format("not found (required by {})", library)) &&
        line.find("weak version") == std::string::npos)
      return "uses a glibc that is too old. Its loader says: " + line;
  }
  return {};
}

// Empty if nothing in the file stands in the way.
std::string obstacle_in(const std::filesystem::path& program) {
  std::ifstream file(program);
  const auto header = record_at<Elf64_Ehdr>(file, 0);
  if (std::memcmp(header.e_ident, ELFMAG, SELFMAG) != 0) return {};
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_machine != EM_X86_64)
    return "is not an x86-64 program";
  const auto section = [&](std::size_t index) {
    return record_at<Elf64_Shdr>(file, header.e_shoff + index * sizeof(Elf64_Shdr));
  };
  for (std::size_t i = 0; i < header.e_shnum; ++i) {
    constexpr auto kOfGo = std::to_array(".go.buildinfo");
    if (record_at<std::array<char, kOfGo.size()>>(
            file, section(header.e_shstrndx).sh_offset + section(i).sh_name) == kOfGo)
      return "is written in Go, which calls the kernel directly";
  }
  for (std::size_t i = 0; i < header.e_phnum; ++i) {
    const auto segment = record_at<Elf64_Phdr>(file, header.e_phoff + i * sizeof(Elf64_Phdr));
    if (segment.p_type != PT_INTERP) continue;
    auto loader = record_at<std::array<char, PATH_MAX>>(file, segment.p_offset);
    loader.back() = '\0';
    return obstacle_in_c_library(loader.data(), program);
  }
  return "is linked statically";
}

bool gains_rights(const std::filesystem::path& path) {
  struct stat facts{};
  if (::stat(path.c_str(), &facts) != 0) return false;
  return ((facts.st_mode & S_ISUID) != 0 && facts.st_uid != ::getuid()) ||
         ((facts.st_mode & S_ISGID) != 0 && facts.st_gid != ::getgid()) ||
         (::getuid() != 0 && ::getxattr(path.c_str(), "security.capability", nullptr, 0) > 0);
}

}  // namespace

void require_reachable(const std::string& program) {
  constexpr int kMostInterpreters = 4;  // As in the kernel.
  std::filesystem::path path = find_program(program);
  std::ifstream file(path);
  for (int i = 0; i < kMostInterpreters && file.get() == '#' && file.get() == '!'; ++i) {
    file >> path;
    file = std::ifstream(path);
  }
  const std::string obstacle = gains_rights(path) ? "gains rights as it starts (setuid, setgid or "
                                                    "capabilities). Start it as a user who has them already"
                                                  : obstacle_in(path);
  if (!obstacle.empty())
    throw BadInput(
        fmt::format("a preloaded library cannot put {} on the schedule: it {}", path.string(), obstacle));
}

void add_preload() {
  const std::string library = preloaded_library();
  const char* const others = std::getenv("LD_PRELOAD");
  ::setenv("LD_PRELOAD", (others != nullptr ? fmt::format("{}:{}", others, library) : library).c_str(), 1);
  // AddressSanitizer ends a program if any library comes before its own, lest that hide its allocator.
  const char* const options = std::getenv("ASAN_OPTIONS");
  ::setenv("ASAN_OPTIONS",
           fmt::format("verify_asan_link_order=0:{}", options != nullptr ? options : "").c_str(), 1);
}

}  // namespace cotime::cli
