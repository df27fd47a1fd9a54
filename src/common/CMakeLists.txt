pairkv_add_module(common absl::any_invocable absl::btree absl::flat_hash_map absl::flat_hash_set
  absl::inlined_vector absl::statusor absl::strings fmt::fmt spdlog::spdlog)
