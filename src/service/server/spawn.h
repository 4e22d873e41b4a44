#pragma once

#include <unistd.h>

#include <string>
#include <vector>

namespace holdfast::inline service {

// Starts a program, with `input` as its standard input and all its output in this process's log. Throws
// std::system_error.
pid_t spawn(std::vector<std::string> words, int input = STDIN_FILENO);

}  // namespace holdfast::inline service
