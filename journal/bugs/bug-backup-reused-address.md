# Every backup failed while a stopped node's address belonged to another cluster

Found by an independent test of the operator's tools: 10 of 10 backups failed with "the password is wrong",
although all buckets served.

The command dials every node of the map, and ended at the first refused password. A refusal is now fatal
only if no node has accepted the password within 3 s. Otherwise it counts as a closed connection, which
matters only if that node is a primary. A wrong password therefore takes 3 s to report.

`test_stopped_node_whose_address_belongs_to_another_cluster` fails with 22c595e and passes now.
