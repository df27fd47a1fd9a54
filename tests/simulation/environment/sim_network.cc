#include "tests/simulation/environment/sim_network.h"

#include "common/check.h"
#include "tests/simulation/environment/sim_link.h"
#include "tests/simulation/environment/sim_process.h"

namespace pairkv {
namespace {

// The network only holds a weak pointer to the acceptor, so destroying this stops listening.
class SimListener final : public Listener {
 public:
  explicit SimListener(std::shared_ptr<void> acceptor) : acceptor_(std::move(acceptor)) {}

 private:
  std::shared_ptr<void> acceptor_;
};

}  // namespace

HostIndex SimNetwork::ResolveHost(std::string_view host_or_address) {
  const std::string_view name = host_or_address.substr(0, host_or_address.rfind(':'));
  for (HostIndex host = 0; host < hosts_.size(); ++host) {
    if (hosts_[host].name == name) return host;
  }
  hosts_.push_back({std::string(name)});
  return hosts_.size() - 1;
}

void SimNetwork::BlockPath(HostIndex sender, HostIndex receiver) {
  if (sender == receiver || ++hosts_[sender].block_counts[receiver] > 1) return;
  ForEachLink([](SimLink& link) { link.UpdateReachability(); });
}

void SimNetwork::UnblockPath(HostIndex sender, HostIndex receiver) {
  if (sender == receiver) return;
  const int block_count = --hosts_[sender].block_counts[receiver];
  PAIRKV_CHECK(block_count >= 0, "the path from host {} to {} is not blocked", sender, receiver);
  if (block_count > 0) return;
  hosts_[sender].block_counts.erase(receiver);
  ForEachLink([](SimLink& link) { link.UpdateReachability(); });
}

void SimNetwork::SetPower(HostIndex host, bool is_powered) {
  hosts_[host].is_powered = is_powered;
  ForEachLink([&](SimLink& link) {
    if (!is_powered) link.LoseHost(host);
    link.UpdateReachability();
  });
}

void SimNetwork::ResetConnections(HostIndex host, double probability) {
  ForEachLink([&](SimLink& link) {
    if (link.HasHost(host) && simulation_.random().DrawBool(probability)) link.Reset();
  });
}

void SimNetwork::ReleaseHeldFrames() {
  ForEachLink([](SimLink& link) { link.ReleaseHeldFrames(); });
}

bool SimNetwork::IsPathOpen(HostIndex sender, HostIndex receiver) const {
  return hosts_[receiver].is_powered && !hosts_[sender].block_counts.contains(receiver);
}

Duration SimNetwork::QueueTransmission(HostIndex host, size_t byte_count) {
  if (options_.host_bytes_per_second == 0) return Duration::zero();
  Time& end_time = hosts_[host].transmission_end_time;
  end_time = std::max(end_time, simulation_.now()) +
             Duration(byte_count * std::micro::den / options_.host_bytes_per_second);
  return end_time - simulation_.now();
}

Duration SimNetwork::DrawLatency() {
  SimRandom& random = simulation_.random();
  if (random.DrawBool(options_.delay_probability)) {
    return random.DrawDuration(options_.max_latency, options_.max_delay);
  }
  return random.DrawDuration(options_.min_latency, options_.max_latency);
}

Duration SimNetwork::DrawExtraLatency(HostIndex host) {
  const auto max_us = static_cast<uint64_t>(hosts_[host].max_extra_latency.count());
  return Duration(max_us == 0 ? 0 : simulation_.random().DrawInteger(0, max_us));
}

SimNetwork::DatagramPort SimNetwork::BindDatagramPort(DatagramPort port,
                                                      DatagramCallback on_datagram) {
  if (port.port == 0) port.port = ++last_ephemeral_port_;
  datagram_callbacks_[port] = std::move(on_datagram);
  return port;
}

void SimNetwork::SendDatagram(DatagramPort source, DatagramPort destination,
                              std::string_view bytes) {
  SimRandom& random = simulation_.random();
  if (random.DrawBool(options_.datagram_loss_probability)) return;
  do {
    Time arrival_time =
        simulation_.now() + QueueTransmission(source.host, bytes.size()) + DrawLatency();
    for (const HostIndex host : {source.host, destination.host}) {
      arrival_time += DrawExtraLatency(host);
    }
    if (random.DrawBool(options_.datagram_reordering_probability)) {
      arrival_time += random.DrawDuration(options_.min_latency, options_.max_delay);
    } else {
      Time& last_time = hosts_[source.host].last_datagram_arrival_times[destination.host];
      arrival_time = last_time = std::max(last_time, arrival_time);
    }
    simulation_.Schedule(arrival_time - simulation_.now(), [this, source, destination,
                                                            copy = std::string(bytes)]() mutable {
      const auto callback = datagram_callbacks_.find(destination);
      if (callback != datagram_callbacks_.end() && IsPathOpen(source.host, destination.host)) {
        callback->second(source, std::move(copy));
      }
    });
  } while (random.DrawBool(options_.datagram_duplication_probability));
}

absl::StatusOr<std::unique_ptr<Listener>> SimNetwork::Listen(SimProcess& process,
                                                             const std::string& address,
                                                             Runtime::AcceptCallback on_accept) {
  if (ResolveHost(address) != process.host()) {
    return absl::InvalidArgumentError(
        fmt::format("address {} is not on the host of process {}", address, process.name()));
  }
  if (FindAcceptor(address) != nullptr) {
    return absl::AlreadyExistsError(fmt::format("address {} is in use", address));
  }
  auto acceptor = std::make_shared<Acceptor>(Acceptor{process.handle(), std::move(on_accept)});
  acceptors_[address] = acceptor;
  return std::make_unique<SimListener>(std::move(acceptor));
}

std::unique_ptr<Connection> SimNetwork::Connect(SimProcess& process, const std::string& address) {
  std::erase_if(links_, [](const auto& link) { return link->IsFinished(); });
  links_.push_back(std::make_shared<SimLink>(*this, process, address));
  return links_.back()->Dial();
}

std::shared_ptr<SimNetwork::Acceptor> SimNetwork::FindAcceptor(const std::string& address) {
  auto acceptor = acceptors_[address].lock();
  return acceptor != nullptr && *acceptor->process != nullptr ? acceptor : nullptr;
}

void SimNetwork::CloseOrphanedSockets() {
  ForEachLink([](SimLink& link) { link.CloseOrphanedSockets(); });
}

void SimNetwork::ForEachLink(absl::FunctionRef<void(SimLink&)> visit) {
  for (const auto& link : links_) visit(*link);
}

}  // namespace pairkv
