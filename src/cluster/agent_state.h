#pragma once
namespace coppice { struct AgentState {}; }
