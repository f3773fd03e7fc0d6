// Lets root work in a folder whose owner may swap it for a link at any moment.
//
// The path is walked one name at a time, and the work then goes through the descriptor that the walk ended
// with.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/platform/descriptor.h"

namespace cotime::platform {

// Gives `work` another name for the entry, which stays in the same folder. Throws BadInput if root would get
// there by a link of a user who does not own what it leads to. Other users get the path as it is.
void in_held_folder(const std::filesystem::path& entry,
                    const std::function<void(const std::filesystem::path&)>& work);

// For work on several entries, by the thread that made this. It throws like in_held_folder(), and also if
// root finds no such folder. Only a folder that is exposed is held, so others keep their names and links.
class HeldFolder {
 public:
  explicit HeldFolder(const std::filesystem::path& folder);

  // Whether this is root, and a lesser user can change the folder's entries or the way to it.
  [[nodiscard]] bool exposed() const { return place_.get() >= 0; }

  // The path itself, or in an exposed folder the entry that has its last name. Work on it must follow no
  // link.
  [[nodiscard]] std::filesystem::path entry(const std::filesystem::path& path) const;

  // The same for work that does follow links. Empty if an exposed folder has no plain file of its own there.
  [[nodiscard]] std::filesystem::path plain_file(const std::filesystem::path& path);

  // The message with the folder's name as the user knows it.
  [[nodiscard]] std::string explain(std::string message) const;

 private:
  std::filesystem::path folder_;
  Descriptor place_;
  std::vector<Descriptor> files_;
};

// Makes what is missing of the path, each part in its held parent, which `made_in` is then given.
void create_folders(const std::filesystem::path& folder,
                    const std::function<void(const std::filesystem::path&)>& made_in = {});

// For a socket that this process has just bound. Root changes nothing else that has taken its name.
void set_socket_mode(const std::filesystem::path& socket, mode_t mode);

// The start of that file. Root takes anything but a plain file in an exposed folder for a missing one.
[[nodiscard]] std::string read_in_held_folder(const std::filesystem::path& file, std::size_t most_bytes);

// Makes that plain file hold `bytes`, in a held folder and through no link. Throws if it cannot.
void write_in_held_folder(const std::filesystem::path& file, std::string_view bytes);

// The folder's one spelling, with no link in it and no slash at its end. It need not exist. Throws the same.
[[nodiscard]] std::filesystem::path honest_path(const std::filesystem::path& folder);

}  // namespace cotime::platform
