// The two kinds of region, byte for byte. They hold no pointers, pids or locks, which mean nothing across
// a VM's boundary, and the daemon trusts nothing that it reads from them.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "common/base/path.h"
#include "protocol/records/agent_version.h"
#include "protocol/records/guest_report.h"
#include "protocol/records/host_info.h"
#include "protocol/records/host_status.h"
#include "protocol/records/launch.h"
#include "protocol/transport/frame.h"
#include "protocol/transport/stream.h"
#include "protocol/transport/translation_page.h"

namespace cotime::transport {

// The least size that libvirt accepts for a shared-memory device. Only the first pages are ever touched.
constexpr std::size_t kRegionSize = std::size_t{1} << 20;
constexpr std::uint64_t kRegionVersion = 2;
constexpr std::size_t kMaxGuests = 4096;

// In a guest's region, the second half holds a records::Claim.
struct alignas(128) RegionHeader {
  std::atomic<std::uint64_t> magic;
  std::atomic<std::uint64_t> version;
  // The identities of the folder's path and of the file's name, where it was last served. A rename leaves
  // them.
  std::atomic<std::uint64_t> home_folder;
  std::atomic<std::uint64_t> home_file;
  // 1 if the agent of a guest that is a process made the file, and so would make it again.
  std::atomic<std::uint64_t> made_by_agent;
};

// The queue that all guests share. A sender claims a ticket and fills that ticket's slot. The daemon
// watches every slot for a new checksum and keeps no cursor here, so a slot that is never filled, or a ticket
// counter full of rubbish, blocks nobody. A message that is overwritten unseen is lost, like any packet.
struct RingRegion {
  static constexpr std::uint64_t kMagic = 0x47'4E'49'52'4D'54'4F'43;  // "COTMRING"
  static constexpr std::size_t kSlots = 64;

  RegionHeader header;
  alignas(128) std::atomic<std::uint64_t> tickets;
  // How many messages wait in the daemon. Senders of other traffic pace themselves by it.
  alignas(128) std::atomic<std::uint64_t> backlog;
  std::array<EventFrame, kSlots> slots;

  // Claims `count` tickets in a row, and returns the first. A locked increment would lock the bus if the ring
  // is uncached. Without it two senders may draw the same ticket, and one of their messages may be lost.
  std::uint64_t claim(std::uint64_t count = 1) {
    const std::uint64_t first = tickets.load(std::memory_order_relaxed);
    tickets.store(first + count, std::memory_order_relaxed);
    return first;
  }
  EventFrame& slot(std::uint64_t ticket) { return slots[ticket % kSlots]; }
};

// The newest untimed replies to requests that came by one path.
struct Replies {
  GeneralFrame follow_up;
  GeneralFrame delay_resp;
};

// The host's operator lets one epoch of one boot end. An agent takes each id once, however often it is sent.
struct HostConsent {
  std::uint64_t id = 0;
  std::uint64_t boot = 0;  // As in the region's claim.
  std::uint64_t epoch = 0;
};

using DatingWords = std::array<std::uint64_t, 7>;

// What only one guest and the host map.
struct GuestRegion {
  static constexpr std::uint64_t kMagic = 0x54'53'45'47'4D'54'4F'43;  // "COTMGEST"

  RegionHeader header;
  records::HostStatus host_status;
  Checksummed<records::Launch> launch;
  Checksummed<records::HostInfo> host;
  // The daemon keeps it zero. An agent may take any other value to mean that nobody will answer.
  alignas(128) std::atomic<std::int64_t> reserved;
  PerPath<Replies> replies;
  Checksummed<records::GuestReport> report;
  // The guest's rounds::Booking.
  alignas(128) std::atomic<std::int64_t> next_round_ns;
  std::atomic<std::int64_t> unserved_since_ns;
  Checksummed<HostConsent> consent;  // With HostStatus::consented_timescale. The agent clears both.
  alignas(128) std::array<std::byte, 384> saved_clock;  // A clock::SavedClock, from the agent to the next.
  Checksummed<DatingWords> dating;                      // Likewise, a Statistics::Dating.
  alignas(256) Checksummed<records::AgentVersion> agent_version;
  std::array<std::byte, 128> confirmed;  // A clock::Confirmed, from the agent to its readers.
  // Of the lane's Delay_Req and its Sync.
  alignas(1024) Stream to_host;
  alignas(512) Stream to_guest;
  TranslationPage translations;
  // Each direction's timed frames have a page to themselves. Beside other writes, the CPU's prefetcher
  // sometimes takes the line early, and a message that is quick in one direction only shows as offset.
  alignas(4096) EventFrame lane;
  alignas(4096) PerPath<EventFrame> sync;
  // Two mailboxes, which the calibration store lays out. No timing thread touches them.
  alignas(4096) std::array<std::byte, 3072> calibration;
  // The agent's note of failed assumptions, for a successor that finds the clock page lost.
  alignas(128) std::array<std::byte, 1024> failure_note;

  // The agent calls this before each report, since the region may have been replaced or zeroed since the
  // last.
  void state_version(std::uint64_t agent_id, std::uint64_t tick_scale = 0) {
    const auto version =
        Snapshot<records::AgentVersion>::of({.agent_id = agent_id, .tick_scale = tick_scale});
    if (agent_version.checksum() != version.checksum) agent_version.store(version);
  }
};

static_assert(offsetof(GuestRegion, host_status) == records::kHostStatusOffset);
static_assert(offsetof(GuestRegion, host) == records::kHostInfoOffset);
static_assert(offsetof(GuestRegion, confirmed) == 2944);
static_assert(offsetof(GuestRegion, to_host) == 3072);
static_assert(offsetof(GuestRegion, translations) == kTranslationPageOffset);
static_assert(sizeof(GuestRegion) == 20480);

}  // namespace cotime::transport
