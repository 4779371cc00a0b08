#pragma once

#include "protocol/identity.h"

// Makes this machine the member that its kernel arguments describe.
namespace coppice::init {

// It must be called before the root is switched.
protocol::Identity ReadIdentity();

// CLOCK_REALTIME becomes the epoch plus the `time` register, which all members share.
void SetClock(const protocol::Identity& identity);

// Brings up lo and eth0.
void SetAddress(const protocol::Identity& identity);

// Writes /etc/hostname and /etc/hosts on the first boot. After that they are the user's.
void SetNames(const protocol::Identity& identity);

}  // namespace coppice::init
