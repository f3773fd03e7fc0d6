// What is left of a clock whose page or region was lost while no agent ran. The next one starts no lower.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "clock/pair.h"

namespace cotime::clock {

struct LostClock {
  // In place of a scale. No TSC is that fast.
  static constexpr std::uint64_t kUnknownScale = 1;

  Entry last;
  std::uint64_t tick_scale = 0;  // As in its page's header.
  bool region_kept = false;      // Its readers see the markers that the new page's do.

  // From the copy of a last entry, if that is whole, is set, and has this `boot`.
  [[nodiscard]] static std::optional<LostClock> in_copy(const std::filesystem::path& file,
                                                        std::uint64_t boot);

  // Release 0.4.0 names neither the boot nor the scale. This gives a copy of its making that `boot`.
  static void label(const std::filesystem::path& file, std::uint64_t boot);

  // True if the host now has another timescale.
  [[nodiscard]] bool is_left_behind(const View& view) const {
    return view.host.timescale != 0 && view.host.timescale != last.terms.timescale;
  }

  // The `first` terms of the new page in `pair`, unless its readers would then be below this clock's. In that
  // case they go on from this clock, unbounded, and it takes a slew or consent to bring them back.
  [[nodiscard]] Terms not_below(Terms first, const Pair& pair, const View& view) const;
};

}  // namespace cotime::clock
