#pragma once

// Between a viewer and a relay.
#include "core/wire/hello.h"
#include "core/wire/notice.h"
#include "core/wire/viewer_report.h"
