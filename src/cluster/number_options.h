// Decimal syntax for the numbers of a command line. CLI11 alone reads "010" as 8, "0x10" as 16, ""
// as 0, and "-1" as the largest unsigned value.
#ifndef PAIRKV_CLUSTER_NUMBER_OPTIONS_H_
#define PAIRKV_CLUSTER_NUMBER_OPTIONS_H_

namespace CLI {
class App;
}

namespace pairkv {

// Makes each numeric option of `command` and its subcommands read its value as decimal or refuse
// it, whatever the value's source. Call it after the last option has been added. An option is
// numeric if its type name is one of CLI11's for numbers, "SECONDS" or "SIZE".
void RequireDecimalNumbers(CLI::App& command);

}  // namespace pairkv

#endif  // PAIRKV_CLUSTER_NUMBER_OPTIONS_H_
