# Rotating passwords

A process knew one password for each role, so changing one needed a stop of the whole cluster. A file may
now hold two: both are accepted, and the first is presented. That needs three steps, since no process may
present the new value before all accept it.

| How a step takes effect | Verdict |
| --- | --- |
| A rolling restart | No new code, but three drains of every node |
| Polling the files | Also works without access to the process, but may read half of a line and accept that prefix |
| **SIGHUP** | The operator says when the files are complete |

Only the last was built. A password was copied into the agent, the node's context, each client link and
each listener. `Password` shares its values among its copies, so none of them needs an update method.

A test that only checks the load during the rotation proves little, because open connections keep their
role. The test therefore restarts the controllers and one node afterwards, which makes the remaining
processes dial again. That failed while the agent still had a copy of the string.
