#include "sim/disk/platter.h"

#include <unistd.h>

#include <fstream>
#include <sstream>

namespace cotime::sim::disk {

namespace fs = std::filesystem;

Bytes read_file(const fs::path& file) {
  const std::ifstream in{file, std::ios::binary};
  if (!in) return std::nullopt;
  std::ostringstream bytes;
  bytes << in.rdbuf();
  return bytes.str();
}

void write_file(const fs::path& file, const Bytes& bytes) {
  if (!bytes) {
    fs::remove(file);
    return;
  }
  fs::create_directories(file.parent_path());
  const fs::path draft = file.parent_path() / (".draft-" + std::to_string(::gettid()));
  if (!(std::ofstream{draft, std::ios::binary} << *bytes << std::flush)) {
    throw std::runtime_error("cannot write " + draft.string());
  }
  fs::rename(draft, file);
}

}  // namespace cotime::sim::disk
