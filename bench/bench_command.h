// The `pairkv bench` command. See docs/benchmark.md.
#ifndef PAIRKV_BENCH_BENCH_COMMAND_H_
#define PAIRKV_BENCH_BENCH_COMMAND_H_

namespace CLI {
class App;
}

namespace pairkv {

// The command sets `exit_code` when `app` parses and runs it.
void AddBenchCommand(CLI::App& app, int& exit_code);

}  // namespace pairkv

#endif  // PAIRKV_BENCH_BENCH_COMMAND_H_
