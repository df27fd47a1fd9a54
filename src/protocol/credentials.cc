#include "protocol/credentials.h"

#include <openssl/crypto.h>

#include <algorithm>

namespace pairkv {

bool Password::MatchesValue(std::string_view candidate) const {
  return std::ranges::any_of(*values_, [&](const std::string& value) {
    return !value.empty() && value.size() == candidate.size() &&
           CRYPTO_memcmp(value.data(), candidate.data(), candidate.size()) == 0;
  });
}

Role Credentials::Authenticate(std::string_view password) const {
  if (empty() || cluster_password.MatchesValue(password)) return Role::kCluster;
  if (admin_password.MatchesValue(password)) return Role::kAdmin;
  if (application_password.MatchesValue(password)) return Role::kApplication;
  return Role::kNone;
}

void Credentials::ReplacePasswords(const Credentials& other) {
  application_password.ReplaceValues(other.application_password);
  admin_password.ReplaceValues(other.admin_password);
  cluster_password.ReplaceValues(other.cluster_password);
  metrics_password.ReplaceValues(other.metrics_password);
  for (const auto& listener : *listeners) listener();
}

std::shared_ptr<void> Credentials::AddListener(std::function<void()> listener) const {
  const auto position = listeners->insert(listeners->end(), std::move(listener));
  return {nullptr, [list = listeners, position](void* /*pointer*/) { list->erase(position); }};
}

}  // namespace pairkv
