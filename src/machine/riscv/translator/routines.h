#pragma once

#include "machine/jit/code_store.h"

namespace coppice::riscv::translator {

jit::CodeStore::RoutineWriting WriteRoutines;

}  // namespace coppice::riscv::translator
