// Roles and the passwords that grant them, on every port.
#ifndef PAIRKV_PROTOCOL_CREDENTIALS_H_
#define PAIRKV_PROTOCOL_CREDENTIALS_H_

#include <cstdint>
#include <string>
#include <string_view>

namespace pairkv {

// Each role includes the ones before it.
enum class Role : uint8_t { kNone, kApplication, kAdmin, kCluster };

struct Credentials {
  std::string application_password;
  std::string admin_password;
  std::string cluster_password;

  bool empty() const {
    return application_password.empty() && admin_password.empty() && cluster_password.empty();
  }

  // Returns the highest role that `password` grants. Without any password configured, everybody
  // has every role; otherwise an empty password grants nothing.
  Role Authenticate(std::string_view password) const;
};

}  // namespace pairkv

#endif  // PAIRKV_PROTOCOL_CREDENTIALS_H_
