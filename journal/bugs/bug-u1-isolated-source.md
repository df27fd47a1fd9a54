# A node that lost only its peers stayed the only source

**Found by** independent tests of failover and of the operator's tools, on real processes.

## How it showed

A node, or a host with two nodes, lost its links to the other nodes and still answered the controller.
Up to 10 of 64 buckets refused for the whole fault. Dropping only its packets above 1,400 bytes did the
same. With one cut link, the demoted end stayed a primary until it had sent its images, and no drain of a
third node finished.

## Cause

The first cut link does not show which end is at fault, so the isolated node X could become the source.
The route then had an early or log-only backup, and `ListSources` returned only X for as long as X was up.
The rank of the sources ignored the demotion. Both ends of a cut link counted as unstable, which barred
them from every planned move.

## Fix

- `ListSources` also returns the other complete copy, with the log-only backup as its suffix holder, if
  that backup has not restarted. This is the recovery from a dead X. `model/failover.pml` lets the controller
  take it at any time, so the model needed no change.
- `RankSources` takes such a source only if X is *isolated* (demoted, with two cut links), has failed to
  copy, or has no target, since the bucket then waits for an image. Otherwise it prefers the end that is not demoted.
- The end of a link that is cut from more *hosts* is demoted. By links, each healthy partner of a host with
  two isolated nodes would look as bad as they do.
- A source monitors its suffix holder, so that link can be found cut too.
- A drain needs only a working link from its source to a target that is not isolated.

I did not evict a node whose links are all cut. With two hosts, that describes every node.

## Cost

A bucket that went to the isolated node first pauses for one or two more link timeouts, and for one image.

## What remains

If the early or log-only backup restarts while X is isolated, its disk may be an old one, which only X's copy could show. It
[replaces X](bug-x20-intact-copy-waits.md) if it can prove its log complete. Otherwise the bucket serves when a link of X works.

## Tests

`PartialPartitionScenario` and `PartialFailureTest.DrainFinishes…`. Each fails without the fix, except
`TwoNodesThatReachOnlyEachOther…`: the simulated nodes have a host each, and one of the two is excluded in time.
All five original reproductions pass.
