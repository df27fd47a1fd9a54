#include "protocol/credentials.h"

#include <openssl/crypto.h>

namespace pairkv {
namespace {

bool MatchPassword(std::string_view expected, std::string_view actual) {
  return !expected.empty() && expected.size() == actual.size() &&
         CRYPTO_memcmp(expected.data(), actual.data(), actual.size()) == 0;
}

}  // namespace

Role Credentials::Authenticate(std::string_view password) const {
  if (empty() || MatchPassword(cluster_password, password)) return Role::kCluster;
  if (MatchPassword(admin_password, password)) return Role::kAdmin;
  if (MatchPassword(application_password, password)) return Role::kApplication;
  return Role::kNone;
}

}  // namespace pairkv
