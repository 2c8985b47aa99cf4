package pb

// EpochShift splits a revision, which is an index of the managers' log, into an epoch and an offset.
// Each restore or recovery of the catalog starts another epoch.
const EpochShift = 40
