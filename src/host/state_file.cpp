#include "host/state_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <stdexcept>

#include "platform/file_facts.h"
#include "regions/entries.h"

namespace cotime::host {

StateFile::Contents StateFile::read(std::size_t most_bytes) const {
  const platform::Descriptor file = regions::open_entry(path_, platform::Access::kRead);
  const struct stat facts = platform::facts_of(file);
  std::string text(std::min(most_bytes, static_cast<std::size_t>(facts.st_size)), '\0');
  text.resize(static_cast<std::size_t>(std::max<ssize_t>(::read(file.get(), text.data(), text.size()), 0)));
  return {std::move(text), std::chrono::seconds{facts.st_mtim.tv_sec} + Nanos{facts.st_mtim.tv_nsec}};
}

platform::Descriptor StateFile::write(const std::string& text) {
  const bool was_kept = std::exchange(kept_, {}) == text;
  const bool created = regions::create_entry(path_, text, text.size(), S_IRUSR | S_IWUSR);
  platform::Descriptor file = regions::open_entry(path_, platform::Access::kWrite);
  if (!was_kept && !created &&
      (::write(file.get(), text.data(), text.size()) != std::ssize(text) ||
       ::ftruncate(file.get(), std::ssize(text)) != 0))
    throw std::runtime_error("cannot write " + path_.string());
  kept_ = text;
  return file;
}

}  // namespace cotime::host
