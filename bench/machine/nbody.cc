// The floating-point workload, which runs in the guest: bodies that attract each other.

#include <cmath>
#include <cstdio>

int main() {
  constexpr int kBodies = 32, kSteps = 10'000;
  constexpr double kStep = 0.001, kSoftening = 0.01;
  double position[kBodies][3], velocity[kBodies][3] = {};
  for (int i = 0; i < kBodies; ++i) {
    for (int axis = 0; axis < 3; ++axis) position[i][axis] = std::sin(i * 3 + axis * axis);
  }
  for (int step = 0; step < kSteps; ++step) {
    for (int i = 0; i < kBodies; ++i) {
      for (const auto& other : position) {
        double apart[3], square = kSoftening;
        for (int axis = 0; axis < 3; ++axis) {
          apart[axis] = other[axis] - position[i][axis];
          square += apart[axis] * apart[axis];
        }
        const double pull = kStep / (square * std::sqrt(square));
        for (int axis = 0; axis < 3; ++axis) velocity[i][axis] += pull * apart[axis];
      }
    }
    for (int i = 0; i < kBodies; ++i) {
      for (int axis = 0; axis < 3; ++axis) position[i][axis] += kStep * velocity[i][axis];
    }
  }
  // The system is chaotic, so one wrong bit anywhere changes this.
  std::printf("%a\n", position[0][0]);
}
