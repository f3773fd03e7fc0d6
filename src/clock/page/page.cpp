#include "clock/page/page.h"

#include <algorithm>
#include <string>

#include "common/base/errors.h"

namespace cotime::clock {
namespace {

Summary summary_of(const Terms& terms, const ClockModel& model, RawTime start, RawTime end) {
  const Shortcut shortcut = shortcut_of(model, std::max(start, terms.published_at), end);
  return {.shortcut = shortcut,
          .fresh = std::clamp(terms.published_at + kSilence - shortcut.start, Nanos::zero(), shortcut.span),
          .markers = terms.markers,
          .epoch = model.epoch,
          .caveats = std::uint64_t{terms.disruptions} << 32U | static_cast<std::uint32_t>(model.ceiling)};
}

}  // namespace

PathText text_of(const std::filesystem::path& path) {
  const std::string name = path.empty() ? "" : std::filesystem::absolute(path).string();
  PathText text{};
  if (name.size() >= text.size()) throw BadInput(name + " is longer than 1023 bytes");
  std::ranges::copy(name, text.begin());
  return text;
}

void PathField::set(const PathText& text) {
  for (std::size_t i = 0; i < text.size(); ++i) text_[i].store(text[i], std::memory_order_relaxed);
}

std::filesystem::path beside(const std::filesystem::path& page, const char* suffix) {
  return std::filesystem::weakly_canonical(std::filesystem::absolute(page)) += suffix;
}

void Slot::write(const Entry& entry) {
  const Terms& terms = entry.terms;
  const ClockModel& next = terms.next.model;
  const Publication publication{
      {summary_of(terms, next, terms.from, RawTime::max()),
       summary_of(terms, terms.last.model, terms.published_at, terms.from),
       summary_of(terms, lapsed(next), std::max(terms.from, next.trusted_until), RawTime::max())},
      std::max(terms.lineage, entry.retractions.end()),
      entry};
  const std::uint64_t writes = load(writes_) | 1U;
  store(writes_, writes);
  for (std::size_t i = 0; i < words_.size(); ++i) {
    std::uint64_t value = 0;
    std::memcpy(&value, reinterpret_cast<const std::byte*>(&publication) + i * sizeof value, sizeof value);
    store(words_[i], value);
  }
  store(writes_, writes + 1);
}

}  // namespace cotime::clock
