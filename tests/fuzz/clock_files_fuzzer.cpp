// What a starting agent finds damaged: the ceiling, its note in the region, and its note on the disk.
// And any text where a reader expects that of /proc.
#include <spdlog/spdlog.h>

#include <fstream>
#include <sstream>

#include "clock/page/proc_text.h"
#include "clock/page/rig.h"
#include "fuzz/input.h"

namespace cotime::fuzz {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

void write_into(const fs::path& path, std::size_t start, std::size_t size, Input& input) {
  std::ofstream{path, std::ios::app}.close();
  const auto at = input.ConsumeIntegralInRange<std::size_t>(0, size - 1);
  std::fstream(path).seekp(static_cast<std::streamoff>(start + at))
      << input.ConsumeRandomLengthString(size - at);
}

void start_on_damage(Input& input) {
  clock::Rig rig;
  rig.set();
  rig.resync();
  const cotime_reading before = clock::now(rig.open());
  rig.writer.reset();
  const fs::path ceiling = rig.page.string() + ".ceiling";
  const int harms = input.choice(32);
  const auto harmed = [&](int bit) { return (harms >> bit & 1) != 0; };
  if (harmed(0)) write_into(ceiling, 0, fs::file_size(ceiling), input);
  if (harmed(1)) fs::remove(ceiling);
  if (harmed(2)) {
    write_into(rig.sources.region, offsetof(transport::GuestRegion, saved_clock),
               sizeof(transport::GuestRegion::saved_clock), input);
  }
  if (harmed(3)) fs::remove(rig.page);
  if (harmed(4)) write_into(rig.sources.state / "last-page", 0, 100, input);
  rig.advance(1ms);
  rig.start_agent();
  if (clock::open_result(rig.page) != 0)
    return require(harmed(2) && harmed(3), "a page or a note gives a clock");
  const cotime_reading after = clock::now(rig.open());
  require(std::abs(after.time_ns - ns(rig.truth())) <= after.error_ns, "no damage makes a bound false");
  require(after.time_ns >= before.time_ns || ((harmed(0) || harmed(1)) && harmed(2) && harmed(3)),
          "any one whole file keeps the order");
}

void split_any_text(Input& input) {
  const ScratchFolder folder{"/dev/shm"};
  std::istringstream text{input.ConsumeRemainingBytesAsString()};
  std::ofstream(folder / "text") << text.view();
  std::string line;
  clock::for_each_line<50>((folder / "text").c_str(), [&](std::string_view start, std::string_view end) {
    require(std::getline(text, line) && line.starts_with(start) && line.ends_with(end) &&
                start.empty() == line.empty(),
            "each line gives its own start and end");
    return true;
  });
  require(std::getline(text, line).eof(), "no whole line is left out");
}

}  // namespace
}  // namespace cotime::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cotime::fuzz;
  spdlog::set_level(spdlog::level::off);
  Input input{data, size};
  input.PickValueInArray({start_on_damage, split_any_text})(input);
  return 0;
}
