#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace holdfast::inline service {

// A new fleet. With no encoder and no relays, it is one of each on loopback.
struct FleetPlan {
  std::string stream = "lecture";
  std::string encoder;              // HOST[:PORT]
  std::string standby;              // HOST[:PORT] of a second encoder, if any
  std::vector<std::string> relays;  // HOST[:PORT] of each, numbered from 1
  std::string url;                  // by default, the first relay
  std::uint32_t class_size = 0;
  double egress_mbps = 0;  // of each relay, if it is stated
  // With a control host it is a campus, which has these in place of encoders and a stream.
  std::vector<std::string> controls;  // HOST[:PORT] of each
  std::vector<std::string> agents;    // the same
  std::vector<std::string> ingests;   // the same; by default the control hosts
  std::string database;
  std::vector<std::string> recorders;  // HOST[:PORT] of each, as students reach it
};

// Writes a commented config with fresh credentials, which others cannot read. It never replaces a file.
void write_starter_config(const std::filesystem::path& file, const FleetPlan& plan);
// A campus has two more files: one with nothing that signs, and one that also lacks `control.input_secret`.
std::filesystem::path hosts_file_beside(const std::filesystem::path& file);
std::filesystem::path relays_file_beside(const std::filesystem::path& file);

}  // namespace holdfast::inline service
