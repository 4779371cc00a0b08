#pragma once

#include "machine/jit/code_store.h"

namespace coppice::x86::translator {

jit::CodeStore::RoutineWriting WriteRoutines;

}  // namespace coppice::x86::translator
