#include "publish/earlier_layout.h"

#include <unistd.h>

#include <array>

#include "base/errors.h"
#include "transport/identity.h"

namespace cotime::clock {
namespace {

struct Header {
  std::uint64_t magic;
  std::uint64_t version;
  BootId boot;
  std::uint64_t inode;
  std::uint64_t tick_scale;
  std::uint64_t plain_scale;
  std::uint64_t counter_file;
};

// The head is four times the generation in force, plus flags.
constexpr off_t kHeadAt = 3328;
constexpr std::uint64_t kMoved = 2;

using EntryWords = std::array<std::uint64_t, 32>;
constexpr off_t kEntriesAt = 12288;
constexpr std::uint64_t kEntries = 2048;
enum Word : std::uint8_t { kStart = 4, kEpoch = 10, kTimescale = 19 };

template <class Part>
bool read_at(const platform::Descriptor& file, off_t offset, Part& part) {
  return ::pread(file.get(), &part, sizeof part, offset) == sizeof part;
}

std::optional<Reach> reach_of_entry(const platform::Descriptor& file, off_t first, std::uint64_t index) {
  EntryWords entry{};
  if (!read_at(file, first + static_cast<off_t>(index * sizeof entry), entry) || entry[kEpoch] == 0)
    return std::nullopt;
  return Reach{host_time(static_cast<std::int64_t>(entry[kStart])), entry[kEpoch], entry[kTimescale]};
}

// Release 0.5.0 has it in its agent's memory, of which it writes two copies in turn.
bool holds_a_consent(const platform::Descriptor& page) {
  constexpr off_t kMemoryAt = 9472;
  struct Memory {
    std::uint64_t checksum;
    std::uint64_t layout;
    std::uint64_t serial;  // It is stored after the rest.
    std::array<std::byte, 1184> before;
    std::uint8_t consent;
    std::array<std::byte, 71> after;
  };
  std::array<Memory, 2> copies{};
  if (!read_at(page, kMemoryAt, copies)) return false;
  const Memory& newest = copies[copies[1].serial > copies[0].serial ? 1 : 0];
  return newest.layout == transport::identity_of("0.5.0") && newest.consent == 1;
}

}  // namespace

// They follow the counter, unless a marker with a date holds them. That allows for some drift since the tie.
HostTime EarlierCourse::time_at(const View& view, std::uint64_t our_scale) const {
  constexpr Nanos kMostDrift = std::chrono::milliseconds{100};
  const bool last_fits = view.marked.timescale == tie.timescale;
  const records::Dated& date = last_fits ? view.marked : view.marked_before;
  const std::uint64_t marker = view.markers.signal.marker();
  const bool is_news = (last_fits && view.dated_marker == marker) || date.time > tie.time;
  if (marker == markers.signal.marker() || tie.timescale == 0 || date.timescale != tie.timescale || !is_news)
    return held_time(model, rescaled(view.counter, our_scale, tick_scale));
  const Nanos passed = std::max(date.time - tie.time, Nanos{});
  return std::max(date.time, held_time(model, tied_at + passed + std::min(passed / 100, kMostDrift)));
}

std::optional<Reach> end_earlier_page(const platform::Descriptor& page, const PageHeader& ours) {
  Header header{};
  std::uint64_t head = 0;
  if (!read_at(page, 0, header) || header.version != kEarlierVersion || header.boot != ours.boot ||
      !read_at(page, kHeadAt, head))
    return std::nullopt;
  head |= kMoved;
  if (::pwrite(page.get(), &head, sizeof head, kHeadAt) != sizeof head)
    throw_errno("cannot end the earlier page");
  std::optional<Reach> reach = reach_of_entry(page, kEntriesAt, head / 4 % kEntries);
  if (!reach || header.counter_file != ours.counter_file) return std::nullopt;
  reach->consented = holds_a_consent(page);
  struct {
    Line target;
    Line slew;
    std::array<std::uint64_t, 11> between;
    Markers markers;
    std::uint64_t timescale;
    records::Dated tie;
    RawTime tied_at;
  } entry{};
  if (read_at(page, kEntriesAt + static_cast<off_t>(head / 4 % kEntries * sizeof(EntryWords)), entry))
    reach->course = {{.target = entry.target, .slew = entry.slew},
                     entry.markers,
                     header.tick_scale,
                     entry.tie,
                     entry.tied_at};
  return reach;
}

std::optional<Reach> reach_of_earlier_copy(const platform::Descriptor& copy, std::uint64_t label) {
  struct {
    std::uint64_t turn;  // Of the two entries that follow.
    std::array<std::uint64_t, 4> before;
    std::uint64_t label;
    std::array<std::uint64_t, 2> after;
  } header{};
  if (!read_at(copy, 0, header) || header.label != label) return std::nullopt;
  return reach_of_entry(copy, sizeof header, header.turn % 2);
}

}  // namespace cotime::clock
