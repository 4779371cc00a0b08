// ThreadSanitizer takes connect() for the making of a socket, which no other thread can be using.
// But connecting to nowhere resets a connection, and is meant to wake whoever is reading it.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

extern "C" int __interceptor_connect(int socket, const sockaddr* address, socklen_t size);

int connect(int socket, const sockaddr* address, socklen_t size) {
  if (address->sa_family != AF_UNSPEC) return __interceptor_connect(socket, address, size);
  return static_cast<int>(syscall(SYS_connect, socket, address, size));
}
