// An open question about earlier bounds, left beside the copy of the last entry for the agent that comes
// after this one.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "clock/inquest.h"
#include "clock/page.h"
#include "transport/checksummed.h"

namespace cotime::clock {

struct KeptInquest {
  std::uint64_t generation = 0;  // The last whose coming it has heard.
  Inquest inquest;

  // Either copy may be torn by a kill, but not both.
  void store(EntryCopy& file) const {
    Copies& copies = copies_in(file);
    if (inquest.is_open()) return copies[generation % 2].write(*this);
    for (const std::uint64_t each : {generation, generation - 1}) copies[each % 2].store({});
  }

  // The one that is nearest behind `head`, if a question is open.
  [[nodiscard]] static std::optional<KeptInquest> load(EntryCopy& file, Head head) {
    std::optional<KeptInquest> nearest;
    for (const auto& copy : copies_in(file)) {
      const auto kept = copy.read();
      if (kept &&
          (!nearest || head.generation() - kept->generation < head.generation() - nearest->generation))
        nearest = kept;
    }
    return nearest;
  }

  // What the page of that `file`, which is lost, leaves in question for a page with `new_scale`.
  [[nodiscard]] static Inquest inherited_from(CopyFile& file, std::uint64_t new_scale) {
    const std::uint64_t last = file.copy.generation;
    const auto kept = load(file.copy, Head::of(last, true));
    Inquest inquest = kept && kept->generation == last && file.is_kept_up() ? kept->inquest : Inquest{};
    inquest.inherit(file.copy.load().terms, file.copy.tick_scale, new_scale);
    return inquest;
  }

 private:
  using Copies = std::array<transport::Checksummed<KeptInquest>, 2>;

  static Copies& copies_in(EntryCopy& file) {
    static_assert(sizeof(Copies) <= sizeof(CopyFile::inquest));
    return *reinterpret_cast<Copies*>(CopyFile::around(file).inquest.data());
  }
};

}  // namespace cotime::clock
