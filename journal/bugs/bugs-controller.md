# Bugs found in the controller

None of these lost data or gave a wrong answer.

| Found by | Bug | Details |
| --- | --- | --- |
| `WholeClusterRestartKeepsPairsAndRolesWithoutCopying` | A new controller started epochs from nodes that had not reconnected, and then rebalanced the distorted loads | [placement.md](../placement.md) |
| `RepeatedFaultsKeepPartnerSetsBounded` | A returning node caused 2.5 times the necessary moves | [placement.md](../placement.md) |
| `DoublingClusterRestoresBalance` | Rebalancing degraded to one move per pass | [placement.md](../placement.md) |
| Reading the code | A leader cut from the nodes, but not from etcd, blocked every failover | [configuration-store.md](../configuration-store.md) |
| `pairkv chaos --faults partition-link` | Two primaries with a cut link could not commit transactions for the whole cut | [failure-detection.md](../failure-detection.md) |
