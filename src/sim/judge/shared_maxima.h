// The latest time that any reader in one guest has seen, for each epoch since the guest booted.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bitset>
#include <cstdint>
#include <optional>
#include <span>

#include "clock/page/epoch.h"
#include "common/base/time.h"

namespace cotime::sim {

// It lives in shared memory, and starts as zeros. Epochs take slots in the order in which they are first
// read.
class SharedMaxima {
  struct alignas(64) Slot {
    std::atomic<std::uint64_t> epoch;
    std::atomic<std::int64_t> time_ns;
    std::atomic<std::int64_t> observed_ns;  // Of observers' SYNCED readings, which `time_ns` leaves out.
  };
  static constexpr std::size_t kSlots = 64;
  using Slots = std::array<Slot, kSlots>;
  // Each should be one handle's own, which only a comparison can show.
  using PrivateSlots = std::array<Slot, 2 * kSlots>;

 public:
  // What had been read before one reading began. Zero if nothing is known.
  struct Floors {
    HostTime in_epoch{};
    HostTime in_earlier_epochs{};
    HostTime observed_earlier{};
  };

  struct Source {
    bool member;
    bool synced;
    bool dated;  // Its guest's markers are.
  };

  // One reader's. Call take_snapshot() before each reading, and raise() after it.
  class View {
   public:
    // A confined reader cannot follow to a new page. It may take an epoch of its own after the others have,
    // so it is held only to epochs that it has been in.
    explicit View(SharedMaxima& maxima, bool confined = false)
        : slots_(maxima.slots_), private_slots_(maxima.private_slots_) {
      if (!confined) reached_.set();
    }

    // Pairs with raise(): a reading that is seen here was finished before the caller's next one began.
    void take_snapshot() {
      if (parted_ != nullptr) private_floor_ = highest_in(*parted_).time;
      own_ = highest_in(slots_.at(slot_));
      // Each epoch answers to the one before it alone, so that one breach is not charged to them all.
      std::optional<std::size_t> before;
      for (std::size_t slot = 0; slot < slot_; ++slot) {
        if (reached_[slot]) before = slot;
      }
      earlier_ = before ? highest_in(slots_.at(*before)) : Highest{};
    }

    // No ceiling covers an observer, so only its bound and a marker's date tell how far it had got.
    Floors raise(std::uint64_t epoch, HostTime time, Source source = {true, false, true}) {
      if (ns(time) == 0) return floors_of(own_, earlier_, source);
      if (clock::is_private(epoch)) return raise_private(epoch, time, source);
      parted_ = nullptr;
      if (const std::size_t slot = slot_of(epoch); slot != slot_) {
        earlier_ = reached_[slot_] && slot > slot_ ? own_ : Highest{};
        own_ = {};
        slot_ = slot;
      }
      reached_.set(slot_);
      if (source.member) lift(slots_.at(slot_).time_ns, time);
      if (!source.member && source.synced) lift(slots_.at(slot_).observed_ns, time);
      return floors_of(own_, earlier_, source);
    }

   private:
    struct Highest {
      HostTime time;
      HostTime observed;
    };

    static Highest highest_in(const Slot& slot) {
      return {host_time(slot.time_ns.load(std::memory_order_acquire)),
              host_time(slot.observed_ns.load(std::memory_order_acquire))};
    }

    static Floors floors_of(Highest own, Highest earlier, Source source) {
      if (!source.dated && !source.synced) return {own.time, earlier.time};
      return {std::max(own.time, own.observed), earlier.time, earlier.observed};
    }

    static void lift(std::atomic<std::int64_t>& highest, HostTime time) {
      std::int64_t seen = highest.load(std::memory_order_relaxed);
      while (seen < ns(time) && !highest.compare_exchange_weak(seen, ns(time), std::memory_order_release)) {
      }
    }

    // The last slot takes every epoch for which there is no other.
    static std::size_t take(std::span<Slot> slots, std::uint64_t epoch) {
      std::size_t slot = 0;
      for (; slot + 1 < slots.size(); ++slot) {
        std::uint64_t found = 0;
        if (slots[slot].epoch.compare_exchange_strong(found, epoch) || found == epoch) break;
      }
      return slot;
    }

    // Its first reading answers to the shared epoch that the handle has just left.
    Floors raise_private(std::uint64_t epoch, HostTime time, Source source) {
      Floors floors = parted_ == nullptr && reached_[slot_] ? floors_of({}, own_, source) : Floors{};
      if (parted_ != nullptr && parted_->epoch == epoch) {
        floors.in_epoch = private_floor_;
      } else {
        parted_ = &private_slots_.at(take(private_slots_, epoch));
      }
      lift(parted_->time_ns, time);
      return floors;
    }

    [[nodiscard]] std::uint64_t epoch_in(std::size_t slot) const { return slots_.at(slot).epoch.load(); }

    std::size_t slot_of(std::uint64_t epoch) {
      return epoch_in(slot_) == epoch ? slot_ : take(slots_, epoch);
    }

    Slots& slots_;
    PrivateSlots& private_slots_;
    std::size_t slot_ = 0;
    Slot* parted_ = nullptr;  // Of the private epoch that it is in.
    HostTime private_floor_{};
    std::bitset<kSlots> reached_;
    Highest own_{};
    Highest earlier_{};
  };

  // At a boot.
  void clear() {
    for (const std::span<Slot> slots : {std::span<Slot>(slots_), std::span<Slot>(private_slots_)}) {
      for (Slot& slot : slots) {
        slot.epoch = 0;
        slot.time_ns = 0;
        slot.observed_ns = 0;
      }
    }
  }

 private:
  Slots slots_;
  PrivateSlots private_slots_;
};

}  // namespace cotime::sim
