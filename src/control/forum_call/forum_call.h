#pragma once

#include "core/forum/relay_forum.h"

// The bodies of `POST /posts`, as JSON, whose readers pass over what they do not know.
namespace holdfast::inline control {

std::string write_forum_call(const ForumCall& call);
std::string write_forum_reply(const ForumReply& reply);

// These throw std::invalid_argument. What they give fits the viewers' messages and the catalogue.
ForumCall read_forum_call(std::string_view text);
ForumReply read_forum_reply(std::string_view text);

}  // namespace holdfast::inline control
