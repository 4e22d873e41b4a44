#include "media/archive/archive_files.h"

#include <fcntl.h>

#include <algorithm>
#include <map>

#include "core/wire/lecture_id.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline media {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kScanBytes = std::size_t{1} << 20;
constexpr std::size_t kSectorBytes = 4096;
// A head that names a higher one is damaged.
constexpr std::uint32_t kLastLikelyVersion = 31;

Bytes read_part(const fs::path& path, std::uint64_t offset, std::uint64_t most) {
  const Descriptor file(check_system(::open(path.c_str(), O_RDONLY | O_CLOEXEC), path));
  Bytes bytes(std::min(most, std::max(fs::file_size(path), offset) - offset));
  const auto read = [&](std::size_t at, std::size_t size) {
    return static_cast<int>(::pread(file.get(), bytes.data() + at, size, static_cast<off_t>(offset + at)));
  };
  const int got = read(0, bytes.size());
  if (got < 0 && errno != EIO) check_system(got, path);
  // What lies behind a bad sector is still good. The sector is left as zeros, which no checksum passes.
  for (auto at = static_cast<std::size_t>(std::max(got, 0)); at < bytes.size();) {
    const std::size_t size = std::min(kSectorBytes - ((offset + at) % kSectorBytes), bytes.size() - at);
    if (read(at, size) < 0 && errno != EIO) check_system(-1, path);
    at += size;
  }
  return bytes;
}

void overwrite(const Descriptor& file, const fs::path& path, std::uint64_t offset, ByteView bytes) {
  errno = ENOSPC;  // a short write sets none
  const auto written = ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
  check_system(written == std::ssize(bytes) ? 0 : -1, path);
}

}  // namespace

void ArchiveFiles::File::note_scraps(const ParsedEntry& parsed, std::size_t bytes_at_hand) {
  // The last scan may have ended within this one.
  if (!scraps.empty() && scraps.back().offset == scanned) scraps.pop_back();
  const std::size_t size = std::min(parsed.size, bytes_at_hand);
  if (!scraps.empty() && scraps.back().awaits_head()) {
    Scrap& last = scraps.back();
    last.size = scanned + (parsed.date ? 0 : size) - last.offset;
    if (parsed.date)
      last.dates = {std::min(last.dates.from, *parsed.date), std::max(last.dates.from, *parsed.date)};
  } else if (!parsed.date && last_date && bytes_at_hand >= kEntryHeadBytes) {
    scraps.push_back({scanned, size, {*last_date, ArchiveWallTime::max()}});
  }
  if (!parsed.date) return;
  last_date = parsed.date;
  if (!parsed.entry) scraps.push_back({scanned, parsed.size, {*parsed.date, *parsed.date}});
}

void ArchiveFiles::find_files() {
  std::map<fs::path, std::size_t> found;
  for (std::size_t copy = 0; copy < copies_.size(); ++copy) {
    if (fs::is_regular_file(copies_[copy])) {
      found.emplace(copies_[copy], copy);
      continue;
    }
    for (const fs::directory_entry& each : fs::directory_iterator(copies_[copy])) {
      if (each.path().extension() == kArchiveExtension && each.is_regular_file())
        found.emplace(each.path(), copy);
    }
  }
  for (const auto& [path, copy] : found) {
    if (std::ranges::count(files_, path, &File::path) > 0) continue;
    // A writer takes back a file whose head it could not write.
    std::error_code gone;
    if (fs::file_size(path, gone) >= kArchiveHeadBytes && !gone) files_.push_back({path, copy});
  }
}

// A power cut or damage may leave a file with no head. Its entries are then judged by the lecture that its
// folder is named after, or else by that of the others.
bool ArchiveFiles::read_head(File& file) {
  const Bytes bytes = read_part(file.path, 0, kArchiveHeadBytes + kEntryHeadBytes);
  const LectureId named{parse_hex_id(file.path.parent_path().filename().string()).value_or(0)};
  std::optional<ArchiveHead> head = read_archive_head(bytes);
  if (head && head->version > kLastLikelyVersion) head.reset();
  const ByteView first = ByteView(bytes).subspan(std::min(bytes.size(), kArchiveHeadBytes));
  if (head && first.size() == kEntryHeadBytes && parse_entry(first, named).size > first.size())
    head->lecture = named;
  if (!head && lecture_ == LectureId{}) lecture_ = named;
  if (head) {
    if (head->version > kArchiveVersion)
      throw std::runtime_error(file.path.string() + " was written by a later release of Holdfast");
    if (lecture_ != LectureId{} && head->lecture != lecture_)
      throw std::runtime_error(file.path.string() + " is of another lecture");
    lecture_ = head->lecture;
  }
  if (lecture_ == LectureId{}) return false;
  file.scanned = kArchiveHeadBytes;
  return true;
}

void ArchiveFiles::scan(const Visitor& visit) {
  find_files();
  for (File& file : files_) {
    if (file.scanned == 0) read_head(file);
  }
  for (std::uint32_t number = 0; number < files_.size(); ++number) {
    if (files_[number].scanned > 0 || read_head(files_[number])) scan_file(number, visit);
  }
}

void ArchiveFiles::scan_file(std::uint32_t number, const Visitor& visit) {
  File& file = files_[number];
  Bytes bytes;
  ByteView rest;
  for (;;) {
    ParsedEntry parsed = parse_entry(rest, lecture_);
    const std::size_t size = parsed.size;
    if (size > rest.size()) {
      rest = bytes = read_part(file.path, file.scanned, std::max(size, kScanBytes));
      if (size > rest.size()) return file.note_scraps(parse_entry(rest, lecture_), rest.size());
      continue;
    }
    file.note_scraps(parsed, rest.size());
    if (parsed.entry) {
      visit(*std::move(parsed.entry), {file.scanned, static_cast<std::uint32_t>(size), number});
    } else {
      damaged_bytes_ += size;
    }
    file.scanned += size;
    rest = rest.subspan(size);
  }
}

std::optional<ArchiveEntry> ArchiveFiles::load(EntryPlace place) const {
  return parse_entry(read_part(files_.at(place.file).path, place.offset, place.size), lecture_).entry;
}

void ArchiveFiles::blank(std::span<const EntryPlace> places) const {
  std::map<std::uint32_t, std::vector<EntryPlace>> by_file;
  for (const EntryPlace& place : places) by_file[place.file].push_back(place);
  for (const auto& [number, own] : by_file) {
    const fs::path& path = files_.at(number).path;
    const Descriptor file(check_system(::open(path.c_str(), O_WRONLY | O_CLOEXEC), path));
    for (const EntryPlace& place : own) {
      Bytes bytes;
      // Release 0.6.0 takes a recording's times from entries of any kind.
      ArchiveEntry blank = load(place).value_or(ArchiveEntry{});
      blank.kind = EntryKind::kBlank;
      blank.body.assign(place.size - kEntryHeadBytes, 0);
      append_entry(bytes, lecture_, blank);
      overwrite(file, path, place.offset, bytes);
    }
    check_system(::fdatasync(file.get()), path);
  }
}

void ArchiveFiles::blank_scraps(const std::function<bool(const DateSpan&)>& goes) {
  for (File& file : files_) {
    const auto is_gone = [&](const Scrap& scrap) { return goes(scrap.dates); };
    for (const Scrap& scrap : file.scraps) {
      if (is_gone(scrap)) blank_scrap(file.path, scrap);
    }
    std::erase_if(file.scraps, is_gone);
  }
}

void ArchiveFiles::blank_scrap(const fs::path& path, const Scrap& scrap) const try {
  const Bytes bytes = read_part(path, scrap.offset, scrap.size);
  // Its writer may have finished it since, or the disk have failed only for a moment.
  for (std::size_t at = 0; at < bytes.size();) {
    const ParsedEntry parsed = parse_entry(ByteView(bytes).subspan(at), lecture_);
    if (parsed.entry) return;
    at += parsed.size;
  }
  // The head stays, lest a torn entry count as damage.
  const std::size_t head = parse_entry(bytes, lecture_).date ? kEntryHeadBytes : 0;
  const Bytes zeros(bytes.size() - head);
  if (std::ranges::equal(ByteView(bytes).subspan(head), zeros)) return;
  const Descriptor file(check_system(::open(path.c_str(), O_WRONLY | O_CLOEXEC), path));
  overwrite(file, path, scrap.offset + head, zeros);
  check_system(::fdatasync(file.get()), path);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::io_error) throw;  // a bad sector must not keep the rest from being read
}

}  // namespace holdfast::inline media
