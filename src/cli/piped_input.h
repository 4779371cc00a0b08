#pragma once

namespace coppice::cli {

// Whether stdin has input that is meant for this process, now or later. A pipe that is silent, and
// was only inherited from whatever started the process, has none: it may stay open for ever.
bool HasPipedInput();

// Whether bytes are waiting on a stdin that is no terminal.
bool HasUnreadInput();
// Whether such a stdin is silent, but still open.
bool MayGetInput();

}  // namespace coppice::cli
