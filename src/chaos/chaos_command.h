#ifndef PAIRKV_CHAOS_CHAOS_COMMAND_H_
#define PAIRKV_CHAOS_CHAOS_COMMAND_H_

namespace CLI {
class App;
}

namespace pairkv {

// Adds `chaos`, `chaos load` and `check-history`, whose callbacks set `exit_code`.
void AddChaosCommands(CLI::App& app, int& exit_code);

}  // namespace pairkv

#endif  // PAIRKV_CHAOS_CHAOS_COMMAND_H_
